# 68. `sync` fails for ever when its records lie between others

**Found by** the tester of the clients.

**How it showed.** Every pass exited 9 over the size of a request.

**Cause.** The ranges grew with each alternation, and went in one body.

**Fix.** There are no ranges. A version carries its source in the record log; see [the design](../write-guard.md).

**Cost.** A record that is found equal to its row is sent once, so that the office logs a claim.

**Test.** `SyncModelTest` interleaves writers, but not at this size. `clients_sync_fails_for_ever_beside_loaded_records` exits 0.

Status: fixed
