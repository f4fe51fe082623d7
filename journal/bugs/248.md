# 248. A leftover run log that was put on a waiting founder was adopted

**Found by** the simulation, in 3 of 400 seeds, once foreign run logs could strike before the founding.

**How it showed.** The new cluster had the other's members, and its own offices were told that they were none.

**Cause.** The fix of [5](5.md) trusts a log on a disk where a log has begun empty. Nothing showed whether it was still the same log.

**Fix.** The note holds a random number, which is in the log's folder too. The voters then wait as in 5, and now name the voter whose folder is in doubt.

**Tried or considered.** They cannot go on alone: a last log that an operator has put back looks the same. So `Nemesis` moves the folder away if the voters ask for that, as the runbook says. It no longer spares a cluster that is not founded.

**Cost.** One more small file in the log's folder, and an operator's step in that case.

**Test.** `DivergedLogTest.aNewClusterWaitsRatherThanAdoptALeftoverLog`, and `SimulationTest`. The first fails with the fix taken out. There is no script.

Status: fixed
