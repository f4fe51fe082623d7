# 19. `voter restore` reported results that a restart had deleted

Found by: the tester of the operator's tools.

How it showed: a voter restarted during the upload. The command exited 0, two of three results were gone, and the next backup counted them all the same.

Cause: the sweeper knew the uploaded files only in memory. The last step logged the state without looking for the files, and the commands counted the log's runs, not the archive's results.

Fix: while the log names no result, a voter keeps all files that it finds at its start. Before it logs the state, it gathers every result from the other voters, and refuses if one is not whole.
`BackupContents` reads which results an archive really holds. The commands name the others, and a backup that lacks one sets the earlier file aside.

Cost: files of a failed first run can stay until the first result, or an erasure.

Test: `VoterRestoreTest`: `filesThatAVoterHasTakenOutlastItsRestart`, `theStateIsNotLoggedWhileAFileOfItsResultsIsMissing`, `aBackupKnowsWhichResultsItLacks`. Script: exits 0.

Status: fixed
