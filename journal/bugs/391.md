# 391. `sync` deletes live rows' records while PostgreSQL moves a partition's bound

**Found by** the tester of the last fixes.

**How it showed.** One transaction moved a year's rows to the archive's partition, with the bound. A pass that filtered on the year waited for it, deleted 400 records and exited 0.

**Cause.** The planner pruned by the new bounds the partition in which the snapshot still had those rows. The check of [325](325.md) saw the same partitions before and after.

**Fix.** It also sees that a partition was attached again, and compares constraints and policies, which choose rows in the same way.

**Tried or considered.** A second reading before any deletion would double most passes, and miss values that were misread.

**Cost.** A pass also reads again after such a change.

**Test.** `SyncPostgresTest.rowsThatMoveWithAPartitionsBound...` and `rowsThatMoveWithAChildTablesConstraint...`. Seen to fail without the fix. No test changes a policy. The tester's script exits 0.

Status: fixed
