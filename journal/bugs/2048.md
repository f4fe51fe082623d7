# 2048. Changes under `sql_log_bin = 0` are missed until the weekly pass

**Found by** a tester of 46065827.

**How it showed.** A pass was good, and a run complete, without a row that had been added so.

**Cause.** The log has no trace of them.

**Fix.** In part. The position notes the table's `update_time`. If that moves while the log shows no change of the table, the pass is full. This takes two look-ups, whatever the table's size.
For busy tables, `RollingCheck` compares the next 2,000 rows with the office in each pass, and the next 2,000 records with the table. A difference that the log lacks means a full pass.

**Cost.** With 30,000 rows of 580 bytes, three single passes took 3.7 to 4.2 s of the client's processor time, and 2.9 to 3.3 s before. MariaDB took at most 0.04 s either way.

**Tried or considered.** Comparing rows was timed in MariaDB alone, with its default cache, on a busy machine, at a million rows of 580 bytes. A count took 2.6 s, a checksum 2.7 to 3.0 s, and a checksum of 1,000 rows 0.02 s. The first two scan the table every minute, which `--follow` exists to avoid.

**Left.** In a busy table of over 2,000 rows, such a change waits for its slice: up to 33 hours at 4 million rows and a pass a minute. The deletion of a key that a look-up may miss waits for the weekly pass. Only reading the whole table in each pass can show more, which `sync` does without `--follow`.

**Test.** `FollowBinlogContract.anUnloggedChangeOf...`, and `FollowMariaDbTest.anUnloggedChangeCountsBesideALoggedOne`, which failed before. `anUnloggedChangeBeyondTheFirstSliceCountsAtOnce` is expected to fail.

Status: open
