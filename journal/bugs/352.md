# 352. After a broken first pass, rows that are deleted next keep their records

**Found by** a tester of the clients. It is [254](254.md) with another input.

**How it showed.** The first pass after the upgrade had `--replaces`, and was killed among its rows. A row that it had not reached was deleted, and later passes kept its record. The same can happen without `--replaces`, if most of the rows that were not reached go.

**Cause.** Only the ranges of 0.4.0 say whose such a record is. They went with the replaced source before its records were claimed. A source's own ranges were judged anew by each pass, from the few records that were left in them.

**Fix.** The register keeps a replaced source that has ranges until its heir's good pass. A pass that trusts its own ranges has its former name noted as replaced, so the next does not judge again. The claims of 254 are no longer needed, and are gone.

**Tried or considered.** If the heir took the ranges, it would need the old id prefix too.

**Cost.** Until that good pass, `status` shows both sources.

**Test.** `SyncSqliteTest.aBrokenFirstPassAfterAnUpgradeForgetsNoDeletion`. Both cases that break off among the rows were seen to fail without the fix. The tester's script exits 0.

Status: fixed
