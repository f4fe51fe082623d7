# 2033. The right backup, after a wrong one, brought a retired hub back

**Found by** a tester of 46065827, with real processes.

**How it showed.** The hub was a member again, and erasures waited for it.

**Cause.** A restore knew retired members by their positions, and a hub has none.

**Fix.** It goes by the counts of retirements and returns. See [lost rosters](../lost-rosters.md).

**Cost.** None.

**Test.** `ForgottenOfficesTest.aHubStaysRetiredAlthoughAnOlderBackupWasRestoredFirst`.

Status: fixed
