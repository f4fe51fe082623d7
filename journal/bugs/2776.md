# 2776. A command that ran out of heap printed a stack trace, or hung

**Found by** the tester of load. The hang showed when the report was repeated.

**How it showed.** Of six loads of 1.2 million rows under 8 to 40 MB, four exited 1 with a stack trace. In the other two a thread of the common pool died, and the load had not ended after a minute.

**Cause.** Only the readers of workbooks and Parquet explained the error, and nothing watched other threads.

**Fix.** Whichever thread meets it, a command says so, names `NEARJOIN_JAVA_OPTS` and exits 9. Nodes end as before.

**Cost.** None.

**Test.** `OutOfMemoryTest`. It was run only with the fix, as were the six loads again.

Status: fixed
