# Open reports that have no test yet

Each was seen once or twice, or only read in the code. The [known issues](../README.md#known-issues) have tests.

## Hangs and crashes

- At [ten times the size](leads-memory.md) of 2134, a hub of 128 MB missed a run's deadline of an hour. It seemed only slow.
- [Further hangs](leads-hangs.md) were judged to be only slow.

## Promises without evidence

- Under postings, a first run of `clusters` moves 9.4% with 40 offices, and the share [still grows](bugs/2275.md). More offices were not run.
- The stand-in of 50 million records has not been run on 0.6.0.
- A night that loses a hub may take 2 minutes more. The only measurement at full size had 235 s, before [2360](bugs/2360.md).
- About 55 promises that a shorter manual had dropped are stated again. They were not each tried anew.
- No automatic test takes verdicts that differ between two rules across the upgrade from 0.6.0. It was tried twice, on real processes.
- `TypingTest` shows that the keys D and X save nothing by themselves, but not U or Shift+D.

## Tests on an overloaded machine

At a load of 100 to 300 on 32 cores, these failed.

- Many seeds of `SimulationTest`, and seed 2 of `RollbackSimulationTest`, mostly for want of a quorum. A deadlock of the common pool, which `3242e097` ended, had that symptom. It was not shown for each.
- When a seed runs out of time, its dump of virtual threads can crash JDK 25.0.3, in `GetThreadSnapshotClosure`. That happened twice.
- With other seeds than CI's, seed 19 of the simulation with hubs found too few of the run log's witnesses, and seed 15 of `OverlapSimulationTest` got no interim result. Neither was traced.
- In seeds 20 and 140 of `SimulationTest`, a run missed its deadline with nothing in its way: once in `signatures`, at an office that was still starting, and once in `push`.
- `OverlappingRunsTest.soUnderRulesThatComeChangeAndGo` met two interim results where it demands four. Its pauses are of fixed lengths.

We ran 283 tests of elections, closing, witnesses and hubs four times. All passed at a load of 60. At about 150:

- `OverlappingRunsTest` failed as above, three times of three.
- `StandbysTest.aHeadThatIsLostBetweenAFetchAndItsCopy…` resent less than its lower bound each time. Its fault may strike before the first page arrives.
- `RemoteCopyShareTest` once saw copies of 7.1% of the data. The log suggests that its slow head was replaced twice, and that each new head had a new allowance.
- `ForgottenOfficesTest` once could not delete its folder: see [2720](bugs/2720.md).

At a load of 200, seeds 1, 7 and 15 of `OverlapSimulationTest` ran out of time. The likely cause is [2732](bugs/2732.md).
