# 303. A repeat of an erasure takes a later record that has been deleted

**Found by** the tester of the fixes to writes and erasure.

**How it showed.** After an erasure the id was written, judged and deleted. A repeat under the old key, at another voter, erased that record's text, pair and note.

**Cause.** The office held only a live record against the key's bound.

**Fix.** It also refuses if the id has a dead version past the bound.

**Cost.** Once retention has dropped that version, the office cannot tell, and such a repeat would erase the later record's notes.

**Test.** `WaitingErasureTest.aRepeatSparesALaterRecordThatWasDeleted`. The test fails with the fix taken out. The tester's script exits 0.

Status: fixed
