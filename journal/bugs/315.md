# 315. An erasure passes over a former voter that still runs 0.4.0

**Found by** the tester of the fixes to verdicts.

**How it showed.** A voter was replaced under 0.4.0 and not yet upgraded. An erasure exited 0 while its run log had the note.

**Cause.** The rest of [289](289.md). Its refusal of the new question was taken for an absence.

**Fix.** A member that is reached and does not answer the question is named.

**Cost.** Every erasure exits 5 while an office that is no voter runs 0.4.0, and must be repeated after its upgrade.

**Test.** `EraserTest.aMemberThatIsThereButCannotSayWhatItKeepsIsNamed`. The test fails with the fix taken out. The tester's script exits 0.

Status: fixed
