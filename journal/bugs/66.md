# 66. After a restore, `sync` deletes others' records

**Found by** the tester of the operator's tools.

**How it showed.** Records written by hand came back with a backup, and the next pass deleted them.

**Cause.** A source's ranges covered the numbers of other writers' dead versions.

**Fix.** A version carries its source in the record log; see [the design](../write-guard.md). Ranges from 0.4.0 count only while the store has not gone back, and never in an office that has accepted a loss.

**Tried or considered.** Exact ranges in a file of their own would still be missing from a backup.

**Cost.** A byte of log for each synced version. Release 0.4.0 cannot open the log afterwards.

**Test.** `SyncModelTest`. It fails if a record without a tag may count as the source's. `operator_sync_after_restore_deletes_others_records` exits 0.

Status: fixed
