# Leads on the run log and the coordinator

| Lead | Outcome |
|---|---|
| `RunDriver` reads the protocol before `Begin` is logged | True, by the code, and no promise breaks. Both protocols give the same pairs. If rules are set in that moment, the posting protocol refuses them before it asks any office, and the run fails |
| `Schedule` and `Rule` are checked with the local JDK's tables | True, by the code: a voter whose JDK lacks the zone or letter halts, and answers nothing. It could not keep that schedule as leader either. Its message and the runbook now name the JDK |
| Seed 5400010 stalled two voters, for a cause that was only inferred | It was played five times in each of the four simulations, and never stalled. The faults of a seed have changed since, so this is weak evidence; 500 new seeds on a busy machine had no stall either |
| A few of 1,000 simultaneous small answers fail | They are calls that are repeated, as [the transport's notes](transport.md) say. No run fails by it |
| A leader whose disks are both full keeps the lead, and a run waits | Seen once. A fault may delay a run, and `status` names the full disks. Later fixed as [732](bugs/732.md) |
| A recorded history flagged I3 105 times after an accepted loss | The checker was wrong: it took an absent office as of the run before the loss. A second tester of the core found this |

## Tests that failed now and then

| Test | Cause | Now |
|---|---|---|
| `DamagedWorkFilesTest` | It listed a working node's folder with `Files.walk`, which throws if a file goes meanwhile, and so damaged nothing. Seen in 2 of some hundred repeats | Every test lists live folders with `Folders.walk` |
| `CheckerBitesTest` | A run that must complete had 5 s. Seen again at a load of 115 on 32 cores | It has the usual patience, and the sound program must fail the run by itself |
| `StoriesTest` | A held-up run had 2 s to reach the step that holds it up | The 2 s count from when it waits, and the clocks are then moved to its deadline |
| `SimulationTest`, seeds 3 and 10 | At a load of up to 260 on 32 cores, in a cold JVM, followers took up to 2.6 s to answer against an election timeout of 300 ms, so no leader lasted before the first write. One of the two logs was read | Unchanged. No answer was wrong, and CI does not share its machine |
| `AuthorityTest` | It closed a TLS socket while another thread still read the handshake. The JDK's close then waited for ever for bytes that were gone. Seen once, in a full run | It waits for that thread first |
