# 3004. `sync` replaces and deletes records that are not its own

**How it showed.** An application wrote 50 owners through the API. A synced table grew into their ids, and then lost those rows. All 50 were replaced and then deleted, and each pass exited 0. So were ten loaded owners beside the table's export.

**Cause.** The log knew who wrote a version, but not whose id it was. A clerk's edit of a synced record and an application's own record looked alike, so `sync` guessed from the time of the last load and from the likeness of the texts.

**Fix.** [An id has one owner](../one-owner-for-an-id.md). A pass takes an id of no source only if the text is equal, or under `--take-over` or `--adopt`.

**Test.** `SyncContract.aTableThatGrowsIntoOthersRecordsLeavesThemAlone`, `aFirstPassTakesOnlyTheEqualRecordsOfAnExport`, `FollowContract.eachPassNamesARowThatAnothersRecordKeepsOut` and `SyncModelTest`.

**Scripts.** The script of an older bug, in which a table gains another's id after one disk is replaced, first asserts exit 9 for that clash. A copy asserts exit 2 there, and is otherwise the same.

Status: fixed
