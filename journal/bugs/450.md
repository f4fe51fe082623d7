# 450. Twenty lost writes were stated as one

**Found by** a stress script, which kills the leader, writes 20 records to an office, and puts both its disks back.

**How it showed.** The loss was seen, but `accept-loss` said that the office "went back from write 2 to write 1".

**Cause.** The voters had logged only the first of the writes, and the office acknowledged the others without them. The statement gave the last logged write as the last lost one.

**Fix.** An office no longer acknowledges such writes ([449](449.md)). And the statement claims only what is known: every write after the last surviving one is given up, and it names the last that another node knew of.
The last surviving one is now proven by [branches](../branches.md).

**Cost.** The words of the line have changed. Its JSON has not.

**Test.** `RollbacksTest`. On five processes, 20 writes after the leader was killed were stated as 20.

Status: fixed
