# 2041. Under `--strip-zeros`, an update deletes another row's record

**Found by** a tester of 46065827.

**How it showed.** An update of the row with an empty unit deleted the record of the unit `000`.

**Cause.** A padding of the empty key had the other row's id, and found no row.

**Fix.** The rule of [2042](2042.md).

**Cost.** A change of such a row means a full pass.

**Test.** `FollowContract.aRecordStaysThoughAnotherRowsKeyLeadsToItsId`.

Status: fixed
