# 30. Behind HTTP/1.0, the backup of a busy office broke off

- **Found by:** the tester of the known bugs.
- **How it showed:** Through nginx, 16 of 18 backups exited 5.
- **Cause:** The answer is made twice, first to count it, and each pass took the log's length anew.
- **Fix:** The length is taken once, before both. If a compaction comes between, the answer is `NOT_READY` before its first byte.
- **Tried and failed / wrong guesses:** A known length would save the first pass, but an answer that is never sent would then have to close its reader.
- **Cost:** None.
- **Test:** `RestoreTest.aBackupIsTheSameBytesEachTime…`. Not run without the fix.
- **Script:** Holds.

Status: fixed
