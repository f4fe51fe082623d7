# 329. An office forgot a loss that it knew of when the run log went back

**Found by** the work on [328](328.md), and shown with real nodes in one JVM.

**How it showed.** An office refused writes for its lost records. The voters were restored or went back, and nothing named the loss any more.

**Cause.** Any check-in that passed deleted the office's note of the position that it lacks.

**Fix.** While the run log is behind that position, the office goes on refusing writes and cutoffs, and lodges it. It can then be restored, or the loss accepted, as usual.

**Cost.** A position that a wrongly trusted foreign log has shown to an office also stands, until the loss is accepted or the office's file `pending-check` is deleted. The note was still dropped or replaced in two cases, which are [403](403.md).

**Test.** `RestoredPositionsTest.anOfficeThatKnowsOfItsLossTellsVotersWhoHaveForgottenIt` failed before the fix. There is no script.

Status: fixed
