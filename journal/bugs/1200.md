# 1200. A new voter was seated, and then sent nothing

**Found by** seed 36 of `SimulationTest`'s postings, at a load of about 55 on 32 cores. The seed had passed before.

**How it showed.** After a replacement, the new voter answered "has no quorum" for the whole minute that the test waits. The other two went on, and completed a run. No loss or wrong answer was reported, but one more failure would have stopped the cluster.
Its disk held a snapshot at entry 811 and no later entry. The leader had seated it at 850, and was at 1199. The voter had lacked file descriptors for 49 ms just after that snapshot; no link is shown.

**One cause.** Ratis does not replace a sender that fails before its voter is seated, and then seats the voter all the same. Our leader looked for that only when the voter called it.
A voter calls by itself until it has caught up. After that it calls only a leader that it hears from. So a sender that failed between the catching up and the seating was never missed.

**Fix.** The leader looks at all its senders once an election timeout, and gives up the lead if one is missing. That sends no message.

**Test.** `NeglectedVoterTest` waited its minute in vain before. It now passed 60 times of 60, on two cores.

**Seed 36 is not explained.** Ratis logs a sender that fails or is interrupted, and the seed's log has no such line. We had guessed that an interrupted one ends silently. A second reader staged that: it is logged, and the fix covers it.
A sender that waits for ever for one answer leaves no line, and when staged, its voter stayed unserved despite the fix. Calls have timeouts, and we found no cause for such a wait. A voter that keeps refusing appends would leave no line either.

| Also tried | Outcome |
|---|---|
| A first test, which let the voter's answers through until the failure | It passed without the fix. The voter was probably seated first |
| 5,143 additions before the fix, with tiny logs, readers and lossy links | 17 senders failed on purged entries, and no voter stayed unserved |

**A second cause.** The voter's handler waited without a limit for a snapshot to be loaded, and a live handler keeps its caller waiting. That leaves no line, and a snapshot with no later entry, as in the seed.
The wait now ends after a minute, and the log is reopened. `SnapshotInstallerTest.butOneThatIsNeverLoadedEndsTheWaitAndHasTheLogReopened` stages it. We did not find why the loading would have stalled, so this fits the seed, but is not shown to be its cause.

Status: both known causes are fixed
