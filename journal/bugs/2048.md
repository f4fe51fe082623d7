# 2048. Changes under `sql_log_bin = 0` are missed until the weekly pass

**Found by** a tester of 46065827.

**How it showed.** A pass was good, and a run complete, without a row that had been added so.

**Cause.** The log has no trace of them.

**Fix.** With a binary log, only a full pass counts for a run. A pass of changes tells the office that it is unverified. The source's age, and the time in `status` and in a run's report, then stay those of the last full pass.
So a run covers the table as it was at that time, whatever the log lacks, as it does without `--follow`. Every pass is full at an office of up to 100,000 records. The office counts, and not the table, since a full pass lists all its records. A larger one has a full pass every 20 minutes, or at a third of `--max-age`.
The position also notes the table's `update_time`. If that moves while the log shows no change of the table, the pass is full at once.

**Cost.** A full pass took 48 s [at 4 million rows](../following-the-log.md) in PostgreSQL, which is 4% of 20 minutes. MariaDB and MySQL were not timed at that size. PostgreSQL's log lacks nothing, and keeps its weekly pass.

**Tried or considered.**

| Option | Outcome |
|---|---|
| Compare the next 2,000 rows in each pass, as 0.6.0 did | A change waited up to 33 hours at 4 million rows, while runs called the source fresh. Deleted, with its cursor and its slices |
| A checksum at the server | 2.7 to 3.0 s at a million rows of 580 bytes, in MariaDB. In a busy table the logged changes move it too, and the office's digests are of records, which SQL cannot make. Not built |
| The office asks for a full pass when a run wants its cutoff | It would also cover the last 20 minutes of a large table. But each such office would be absent at the start of every run, until its next pass had ended. Not built |

**Test.** `FollowBinlogContract.anUnloggedChangeOfABusyTableCountsAtOnce` and `aLargeTableIsOnlyAsFreshAsItsLastFullPass`, and `SourceRegisterTest.unverifiedPassesLeave...`.
The other tests of following state `--full-pass-every 7d`, since their tables are small, and they would otherwise never use the log.

Status: fixed
