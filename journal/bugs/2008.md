# 2008. An only voter that went back did not ask its later witnesses

**Found by** a tester of 46065827, with real processes.

**How it showed.** Its witnesses changed after its snapshot. Back on that, it completed a run without 20 of its own writes, and the loss was later stated too small.

**Cause.** Only the run log knew the panels, and it went back with the records.

**Fix.** The voter takes in the later rosters that members show it at its start, before its own office writes. Other members hand theirs in before their cutoffs. See [lost rosters](../lost-rosters.md). Once the log has taken in forgotten witnesses, its cutoffs no longer count as proof of what a lost history passed.

**Cost.** A loss whose branches are unknown may then be stated too large.

**Test.** `ForgottenRostersTest.itsOwnLaterWitnessesAreAsked`, and `LostVotersSimulationTest`.

Status: fixed
