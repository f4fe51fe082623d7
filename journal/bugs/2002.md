# 2002. An only voter took a log without its end for whole

**Found by** a tester of 46065827, with real processes.

**How it showed.** Its newest log file was truncated. It started, served the run before, and lacked a saved verdict.

**Cause.** A short file looks like a write that a power cut interrupted, and nothing outside the log said how far it had got.

**Fix.** `LastCommit` notes the place of each change on the mirror, before the change is acknowledged. An only voter whose log ends earlier stays closed until it is trusted. The check comes before Ratis opens the log, since each election would lengthen it.

**Cost.** One more synced file for each entry but a barrier, on the leader. Its time was not measured. If the mirror fails, the leader logs that and goes on.

**Test.** `ShortLogsTest.anOnlyVoterWhoseLogIsShortStaysClosedAcrossRestarts`.

Status: fixed
