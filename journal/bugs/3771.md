# 3771. After a restore was undone, a file was refused as loaded before, although its records were gone

**Found by** reading the fix of [2860](2860.md).

**Cause.** The notes of loads that came back with the log were merged with the newer ones. Those were about the history that had been given up.

**Fix.** The notes that come back replace the others. Their file must then be gone before another note is acknowledged, or a later start would drop that note. So any save deletes it first, or fails.

**Test.** `SourceRegisterTest.undoingARestoreBringsBackTheNotesOfLoads`.

Status: fixed
