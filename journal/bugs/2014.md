# 2014. `voter found --anew` dropped an office that a member had just shown

**Found by** a tester of 46065827, with real processes.

**How it showed.** The voting hubs were lost. The new log had the founding file's offices alone, and its runs were complete.

**Cause.** A founding of several voters read only the version and voters of the newest roster.

**Fix.** It continues that roster, with its joins, retirements and revocations. What a silent member knows comes later; see [lost rosters](../lost-rosters.md).

**Cost.** None.

**Test.** `ForgottenOfficesTest.aFoundingTakesTheMembersThatAnOfficeKnows`, and `LostVotersSimulationTest`.

Status: fixed
