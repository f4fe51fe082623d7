# 349. After `voter restore`, an erasure passes over a former voter that is away

**Found by** the tester of the operator's tools.

**How it showed.** A voter was replaced after the backup, all voters were restored, and the former voter was down during an erasure. That exited 0, and its run log had the note.

**Cause.** The list of former roles of [289](289.md) came from the backup, which knows nothing of later ones.

**Fix.** In a cluster whose log was ever restored, every member counts as a possible former voter or owner. That is read from the mark which a restore already leaves, so it also covers `--adopt`, restores under 0.4.0, and offices that join again.

**Considered.** Noting the backup's voters at the restore would pass the script, but miss an office that got a role and lost it again after the backup.

**Cost.** In such a cluster, for good, an erasure exits 5 while any office is away, and asks every member to drop signatures. It still does its work on the others.

**Test.** `VoterRestoreTest.anErasureNamesAnAbsentOfficeThatMayHaveVotedAfterTheBackup`. It failed before the fix. The tester's script exits 0.

Status: fixed
