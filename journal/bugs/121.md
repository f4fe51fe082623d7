# 121. An interrupted restore left a copy of the backup in the store

- **Found by:** the tester of stress.
- **How it showed:** `backup.unpacked` stayed after Ctrl-C, and `erase` exited 0.
- **Cause:** Only a `finally` deleted it.
- **Fix:** Every repair, and so every start, deletes it and any unfinished set-aside folder, and then syncs the folders.
- **Cost:** One more sync of each folder at a start.
- **Test:** `RestoreTest.whereverARestoreBreaksOff…` cuts the power at each step, and lists what a start leaves. Seen to fail on the code from before both this fix and that of the other bug that it covers.
- **Script:** Holds.

Status: fixed
