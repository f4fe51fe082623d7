# 2042. An update deletes a record whose key is in `cp932` or `sjis`

**Found by** a tester of 46065827.

**How it showed.** The pass said "0 read, 2 deleted" for two updated rows.

**Cause.** A character with two codes came back from Unicode with the other one, and the look-up found nothing. The log's listener heard only keys, so nothing could contradict that.

**Fix.** The listener hears whether each key was written or removed. `ChangedRows` accepts a missing row only if its last event removed it, and deletes a record only if the log removed more rows of its id than it wrote. Each record that the source has lost to other writers, by the office's count, must be matched by a row or a logged deletion. Otherwise it reads the log once more, since the rows are newer than the first reading, and then makes a full pass.

**Tried or considered.** A full pass for every id that was written at the office and has no row. An application's own records under the same prefix would make every pass full. The count tells those from the source's. [2232](2232.md) is what the rule cannot see.

**Cost.** Each change of such a row means a full pass.

**Test.** `FollowBinlogContract.anUpdateDeletesNothingThoughItsKeyFindsNoRow` and `aRecordThatOthersDeletedComesBackThoughItsKeyHasTwoCodes`, and on every database `FollowContract.aRecordThatOthersDeletedComesBackThoughItsIdFindsNoRow`. `FollowContract.followingEqualsAFullPassUnderAnyKey` makes seeded changes under such keys, on two versions of PostgreSQL, MariaDB and MySQL.

Status: fixed
