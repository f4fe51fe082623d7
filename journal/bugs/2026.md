# 2026. Restarts beside a dead witness stop runs

**Found by** a tester of 46065827, with real processes.

**How it showed.** One of five hubs was dead. The other nodes were restarted in turn, and no office could give a cutoff.

**Cause.** A restarted witness counted only once it had heard from all its fellows.

**Fix.** A witness that misses a fellow asks the offices instead. One that has passed complete evidence gives its position, and the witness then counts for it. The tester's case passes.

**What remains.** If an office and a witness restart together, both may be on old disks, and only the dead witness could tell. The argument is that of [2025](2025.md). Runs wait until it is back or retired.

**Cost.** One call to each such office, once for each start of the witness.

**Test.** `LostWitnessTest.restartsOneByOneBesideADeadWitnessHoldUpNoCutoff`. `norDoRestartsOfAllAtOnce` is expected to fail. In `WitnessesTest`, a witness and its office now go back together, since one after the other loses no evidence any more.

Status: open
