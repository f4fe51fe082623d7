# 2025. With one of three voters dead, a restart of another stops all reads

**Found by** a tester of 46065827, with real processes.

**How it showed.** Two voters were up on whole disks, and results got 503.

**Cause.** A voter that starts needs a leader, or all other voters.

**Why it stays.** Call the running voter a, the restarted one b, and the dead one c. In one history b is whole. In another, b and c saved a verdict that a missed, and b's machine then returned to a snapshot, mirror and all. Every byte that a and b hold is the same in both. If they serve in the first, they lose the verdict in the second. Offices cannot help, since they take no part in a verdict.

**Way round.** `voter trust`, or five voters. The manual says so.

**Test.** `ShortLogsTest.aVoterThatRestartsBesideADeadOneMakesAQuorum`, which is expected to fail.

Status: open
