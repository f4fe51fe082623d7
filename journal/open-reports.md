# Open reports that have no test yet

Each was seen once or twice, or only read in the code. The [known issues](../README.md#known-issues) have tests.

## Losses and wrong answers

- Former voters that have lost all their files can be founded as a second cluster: see [2330](bugs/2330.md). The records in an earlier cluster's data folder pass for a member's.
- If an office retires and joins again while a night waits, and no further run begins, that night may complete without it.
- Under `--years-from`, a time with dots after a date and a word may be read as a date: see [2444](bugs/2444.md).
- Links of `46065827` are safe from a loss of the entities only once runs have copied them: see [2112](bugs/2112.md).
- A workbook's formula loads as its saved result, even a stale one. `--salvage` without a backup may forget which files were loaded.
- [Loading](leads-load.md), [`sync`](leads-sync.md), [voters](leads-voters.md) and [verdicts](leads-verdicts.md) have further reports.

## Erasure and access

- If the voters are lost before an upgrade has ended, a restore revives the credentials that were revoked since their backup: see [2215](bugs/2215.md).
- The cursor of `sync`'s rolling slice may keep an erased id. The [scan of the disks](leads-erasure.md) does not decode every hash.

## Hangs and crashes

- In one simulation, a new voter stayed without a quorum: see [1200](bugs/1200.md). Check `status` after replacing a voter.
- A leader whose state differs stops the cluster until an operator acts.
- Behind PgBouncer in transaction mode, every pass of `sync --follow` fails.
- At [ten times the size](leads-memory.md) of 2134, a hub of 128 MB missed a run's deadline of an hour. It seemed only slow.
- `load` ends with a stack trace if its heap runs out.
- [Further hangs](leads-hangs.md) were judged to be only slow.

## Promises without evidence

- A night that loses a hub may take 2 minutes more. The only measurement at full size had 235 s, before [2360](bugs/2360.md).
- About 55 promises that a shorter manual had dropped are stated again. They were not each tried anew.
- Under postings, deleting absent ids can cost a first run.

## Tests on an overloaded machine

At a load of 100 to 300 on 32 cores, these failed.

- Many seeds of `SimulationTest`, and seed 2 of `RollbackSimulationTest`, mostly for want of a quorum. A deadlock of the common pool, which `3242e097` ended, had that symptom. It was not shown for each.
- In seeds 20 and 140 of `SimulationTest`, a run missed its deadline with nothing in its way: once in `signatures`, at an office that was still starting, and once in `push`.
- `OverlappingRunsTest.soUnderRulesThatComeChangeAndGo` met two interim results where it demands four. Its pauses are of fixed lengths.

On a busy machine, `OnlyVoterTest` and `ForgottenRostersTest` each failed once, just after a stopped voter's disks were put back.
In one, the voter had the later roster. In the other, its mirror named an entry that its log lacked.
We infer that a handler of the stopped node wrote these afterwards, which a dead process cannot. The tests now wait for such handlers before they touch the disks.
