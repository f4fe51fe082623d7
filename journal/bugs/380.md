# 380. A pass with `--replaces` counts as good, but skips the records that a broken first pass had claimed

**Found by** the tester of the fixes to the clients.

**How it showed.** The first pass after the upgrade broke off, and the source was then edited. Its next pass exited 0, and said that others had written 16,174 records, whose changes it left out.

**Cause.** Since the fix of [352](352.md), a replaced source stays in the register until its heir's good pass, and the write guard spared the records of every registered source.

**Fix.** It does not spare those of a source that the writer's replaces.

**Cost.** None: before 352, such a source was gone from the register by then.

**Test.** `SyncSqliteTest.aReplacingPassChangesTheRecords...`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
