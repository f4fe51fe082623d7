# 2030. A hub with a full disk stayed a witness

**Found by** a tester of 46065827, with real processes.

**How it showed.** With one voter paused, writes stopped beside a sound spare hub.

**Cause.** The leader's probe was answered from memory.

**Fix.** A witness whose last write failed repeats it when probed, and fails the probe if it fails again.
That missed a hub to which no report came: an office stays with the two witnesses that were never late, and on a busy machine the full hub was often the third. So each probe now also writes one block.

**Cost.** A sync of 4 KB a minute at each hub and reserve.

**Test.** `LostWitnessTest.aWitnessThatCannotSaveFailsTheLeadersProbe`.

Status: fixed
