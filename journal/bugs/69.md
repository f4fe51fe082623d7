# 69. A source that never had a good pass fails unseen

**Found by** the tester of the clients.

**How it showed.** `status --check` exited 0, and runs completed without the table.

**Cause.** An office learnt of a source only from a good pass.

**Fix.** A pass announces itself before it connects, and again before it writes. The source shows and ages from its first try, and runs wait from its first write until a pass ends. A new source's first good pass drops the failed tries that have its table or prefix and wrote nothing, since those are most often typing errors; a real one is back with its next try.

**Cost.** `status --check` exits 10 during a first pass. A mistyped source that is never corrected needs `--forget`.

**Test.** `SourceRegisterTest`, and `SyncContract.aSourceShowsFromItsFirstFailureUntilItIsCorrected`, which fails without the fix. `clients_new_source_fails_unseen` exits 0.

Status: fixed
