# 2862. After a change of prefix, `sync` says nothing of the old records

**Found by** the tester of the clients, on 03db51f4.

**How it showed.** With `--id-prefix` and `--replaces`, the office had each row twice. The old source left `status`, and runs still reported a pair of a deleted row.

**Cause.** A pass passed over all records outside its prefix. The released manual said that they stay, and that sentence had been dropped.

**Fix.** Each full pass counts the records outside its prefix that a replaced source wrote, and says how to delete them. The manual says again that they stay.

**Considered.** Deleting them, or refusing. A source that is split into two prefixes needs them to stay until the second has passed, and released jobs rely on it.

**Cost.** They stay in the runs until the operator acts, so the tester's script, which asks that they go, still exits 1. `status` does not show them.

**Test.** `SyncSqliteTest.recordsThatANewPrefixLeavesBehindAreNamedUntilTheyAreDeleted`. `aNewPrefixLeavesNoRowTwice` is expected to fail.

Status: open
