# 67. A broken pass's records are never deleted

**Found by** the tester of the clients.

**How it showed.** Rows that a broken pass had written stayed after they left the table.

**Cause.** The office learnt whose they were only at the end of a pass.

**Fix.** A version carries its source in the record log; see [the design](../write-guard.md).

**Cost.** As for 66.

**Test.** `SyncModelTest`. It fails if versions are not tagged. `clients_broken_pass_leaves_records_for_ever` exits 0.

Status: fixed
