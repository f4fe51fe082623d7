# 2152: A link lands after its record's erasure

**Found by.** A tester of 46065827.

**How it showed.** A link waited for a stalled office while its other record was erased. It was then saved, with the id and the note.

**Cause.** Its entry had no condition. With that of [2099](2099.md) it was refused, but a refused entry still lies in the run log's files.

**Fix.** The leader checks the condition before it logs the entry, as it does for verdicts. The first try passed its test but not the tester's script, since a client's entry comes wrapped in another. The check now looks inside, and the test sends it so.

**Cost.** None.

**Test.** `EntityFaultsTest.aLinkThatArrivesAfterItsRecordsErasureLeavesNoNote`.

Status: fixed
