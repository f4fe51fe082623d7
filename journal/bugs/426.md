# 426. `voter backup --overwrite` replaces the last copy of verdicts that the voters have lost

**Found by** the tester of the operator's tools.

**How it showed.** An only voter went back to before five verdicts, and auditors gave eight others. The next backup replaced the only file that had the five.

**Cause.** The two backups were compared by their counts of verdict events. Voters that all go back together note no break in their log.

**Fix.** The new backup must begin with the earlier one's events, by a digest of both (`HistoryDigest`). That leaves out what an erasure takes away.

**Cost.** `--overwrite` reads both files once more. Settings and credentials have no history, so a change to them that such a rollback lost is not noticed.

**Test.** `VoterRestoreTest.asManyOtherVerdictsDoNotMakeUpForThoseThatARollbackLost`, which fails without the fix. The tester's script exits 0.

Status: fixed
