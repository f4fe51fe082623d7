# 253. `sync --dates` rewrites parcel numbers in silence

**Found by** the last tester of the clients.

**How it showed.** `10-12-2001` beside `10-12-0045` was saved as a date, and a pair was lost.

**Cause.** Only `load` had the check of [90](90.md).

**Fix.** A pass makes the same check, and changes nothing if it fails.

**Cost.** Such a source needs `--date-columns`.

**Test.** `SyncSqliteTest.aColumnOfDatesAndLookAlikesIsNotRewritten`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
