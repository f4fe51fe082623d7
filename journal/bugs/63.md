# 63. Two tables with the same ids delete each other's records

**Found by** the tester of the clients.

**How it showed.** A table and a copy of most of it each took the other over, with exit 0.

**Cause.** A source took over from any other of whose records over half equalled its rows.

**Fix.** Nothing is guessed. A row for another source's record stops the pass with exit 9, unless `--replaces` names that source. The office checks the same as it writes.

**Tried or considered.** Sparing only the sources of the same file would leave separate jobs, and test copies of a database.

**Cost.** An edited query needs `--replaces` once.

**Test.** `SyncContract.aSourceTakesAnothersIdsOnlyIfItIsToldToReplaceIt`. It fails without the fix. `clients_overlapping_sources_delete_each_other` exits 0.

Status: fixed
