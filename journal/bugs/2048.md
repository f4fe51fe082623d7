# 2048. Changes under `sql_log_bin = 0` are missed until the weekly pass

**Found by** a tester of 46065827.

**How it showed.** A pass was good, and a run complete, without a row that had been added so.

**Cause.** The log has no trace of them.

**Fix.** In part. The position notes the table's `update_time`. If that moves while the log shows no change of the table, the pass is full. This takes two look-ups, whatever the table's size.

**Tried or considered.** Comparing rows was timed in MariaDB alone, with its default cache, on a busy machine, at a million rows of 580 bytes. A count took 2.6 s, a checksum 2.7 to 3.0 s, and a checksum of 1,000 rows 0.02 s. The first two scan the table every minute, which `--follow` exists to avoid. A rolling 1,000 rows a minute would take nearly three days over 4 million, which `--full-pass-every` gives for the same reading. None was built.

**Left.** An unlogged change is still missed if a logged change of the same table falls into the same pass or second. Only reading the table can show it.

**Test.** `FollowBinlogContract.anUnloggedChangeOfAQuietTableMeansAFullPass`; `FollowMariaDbTest.anUnloggedChangeCountsBesideALoggedOne` is expected to fail.

Status: open
