# 2043. An update deletes a MySQL record with `1950-06-00` in its key

**Found by** a tester of 46065827.

**How it showed.** Two live rows lost their records, with exit 0.

**Cause.** Under MySQL's default `sql_mode`, such a literal matches nothing.

**Fix.** The rule of [2042](2042.md).

**Cost.** A change of such a row means a full pass.

**Test.** `FollowBinlogContract.anUpdateDeletesNothingThoughItsKeyFindsNoRow`.

Status: fixed
