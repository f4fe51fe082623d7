# 65. `sync` deletes a record that was written during its pass

**Found by** the tester of the clients.

**How it showed.** A record that was put while the table was being read was deleted.

**Cause.** Ownership was settled at the listing, and deletions went by id alone.

**Fix.** A pass's writes name the office's position before the listing. The store leaves every newer version alone, and the pass says how many.

**Cost.** A row's change waits for the next pass if its record was written meanwhile.

**Test.** `LateWriteTest`, which fails with the check taken out, and `SyncModelTest`. `clients_sync_deletes_a_newer_write` exits 0.

Status: fixed
