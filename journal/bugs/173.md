# 173. A killed restore left an incomplete set-aside folder

- **Found by:** a tester, by hand.
- **How it showed:** The first `set-aside` folder, from which the runbook says to undo, held part of a log.
- **Cause:** Files were copied under the folder's final name.
- **Fix:** They are copied into `set-aside.pending`, which is synced and then renamed. The next start or restore deletes an unfinished one, whose originals are untouched.
- **Cost:** None.
- **Test:** `RestoreTest.whereverARestoreBreaksOff…`. Seen to fail on the code from before both this fix and that of the other bug that it covers.
- **Script:** None.

Status: fixed
