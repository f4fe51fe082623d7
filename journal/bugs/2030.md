# 2030. A hub with a full disk stayed a witness

**Found by** a tester of 46065827, with real processes.

**How it showed.** With one voter paused, writes stopped beside a sound spare hub.

**Cause.** The leader's probe was answered from memory.

**Fix.** A witness whose last write failed repeats it when probed, and fails the probe if it fails again.

**Cost.** None while disks work.

**Test.** `LostWitnessTest.aWitnessThatCannotSaveFailsTheLeadersProbe`.

Status: fixed
