# 75. After a rollback at the end of a pass, `sync` deletes later writes

**Found by** the check of leads.

**How it showed.** Sequence numbers that the office had lost were noted as the source's, and given out again.

**Cause.** The closing call named no position.

**Fix.** Ownership is in the log. Each write and the closing call carry the last position that the pass saw, and an office that lacks it refuses them.

**Cost.** Such a pass exits 7.

**Test.** `SyncModelTest` and `LateWriteTest`. Both fail without the check of the mark. `leads_sync_deletes_writes_after_a_rollback` exited 0 until [22](22.md) was fixed. The office now refuses the rollback, so the script cannot set its case up. A copy that accepts the loss and goes on exits 0, and 1 on 0.4.0. A second reader found it as strict.

Status: fixed
