# Open reports that have no test yet

Each was seen once or twice, or only read in the code. The [known issues](../README.md#known-issues) have tests.

## Losses and wrong answers

- Under `--years-from`, `load` saves `2019-04-03-05:00` as `2019-2005-03-04:00`, with exit 0. It leaves the date in `paid 12.50 03.04.19` as written, and `--number-lists` ignores a feature's path such as `properties.tax`. A tester showed all three on real processes.
- A search for a respelt date and a number as written, such as `17 May 2018 12.10`, misses a record that each finds alone.
- An office prepares its departure before its retirement is logged. Writes in between may be lost unseen, if its witnesses are replaced and it goes back.
- `export verdicts` drops some pairs' verdicts of a cluster that its filter selects. A tester showed this on real processes.
- An earlier release's *distinct* that no kept run shows can still void a confirmation: see [2460](bugs/2460.md).
- On the page, ticking *Replace* in the middle of a note and typing on can save a verdict. An assignee who is chosen by keys but not saved is dropped without notice.
- `--exclude owners.phone` leaves `owners.Phone` if a record has both.
- Former voters that have lost all their files can be founded as a second cluster: see [2330](bugs/2330.md). The records in an earlier cluster's data folder pass for a member's.
- If an office retires and joins again while a night waits, and no further run begins, that night may complete without it.
- Under `--years-from`, a time with dots after a date and a word may be read as a date: see [2444](bugs/2444.md).
- Links of `46065827` are safe from a loss of the entities only once runs have copied them: see [2112](bugs/2112.md).
- A workbook's formula loads as its saved result, even a stale one. `--salvage` without a backup may forget which files were loaded.
- [Loading](leads-load.md), [`sync`](leads-sync.md), [voters](leads-voters.md) and [verdicts](leads-verdicts.md) have further reports.

## Erasure and access

- After `voter found --anew`, `trail` exits 0 although the lost voters' trails are gone. A tester showed this on real processes, as the next one.
- A credential of 40 days from 0.5.0, or from during its upgrade, is renewed for a year.
- A hub that retires while it owes an erasure, and then joins again, may not be asked again to drop its signatures.
- If the voters are lost before an upgrade has ended, a restore revives the credentials that were revoked since their backup: see [2215](bugs/2215.md).
- The cursor of `sync`'s rolling slice may keep an erased id. The [scan of the disks](leads-erasure.md) does not decode every hash.

## Hangs and crashes

- The index of checks is not counted in an owner's heap.
- Under `--remote-tables`, each pass reads one row of every foreign table under a short timeout, so a slow remote view may fail every pass.
- An empty voter makes `office confirm`, `credential change` and `webhook set` exit 7, although the others have a quorum. A tester showed this on real processes.
- Just after a founding, if one voter has no entry yet and another returns with a foreign log, the cluster waits for `voter trust`. In 46065827 it went on by itself.
- A result is not published while over half the offices that do not vote are away, and no command overrides that: see [2347](bugs/2347.md).
- `voter backup` may fail while the entities are lost, so that new verdicts go unsaved.
- In one simulation, a new voter stayed without a quorum: see [1200](bugs/1200.md). Check `status` after replacing a voter.
- A leader whose state differs stops the cluster until an operator acts.
- Behind PgBouncer in transaction mode, every pass of `sync --follow` fails.
- At [ten times the size](leads-memory.md) of 2134, a hub of 128 MB missed a run's deadline of an hour. It seemed only slow.
- `load` ends with a stack trace if its heap runs out.
- [Further hangs](leads-hangs.md) were judged to be only slow.

## Promises without evidence

- A night that loses a hub may take 2 minutes more. The only measurement at full size had 235 s, before [2360](bugs/2360.md).
- About 55 promises that a shorter manual had dropped are stated again. They were not each tried anew.
-

## Tests on an overloaded machine

At a load of 100 to 300 on 32 cores, these failed.

- Many seeds of `SimulationTest`, and seed 2 of `RollbackSimulationTest`, mostly for want of a quorum. A deadlock of the common pool, which `3242e097` ended, had that symptom. It was not shown for each.
- In seeds 20 and 140 of `SimulationTest`, a run missed its deadline with nothing in its way: once in `signatures`, at an office that was still starting, and once in `push`.
- `OverlappingRunsTest.soUnderRulesThatComeChangeAndGo` met two interim results where it demands four. Its pauses are of fixed lengths.

We ran 283 tests of elections, closing, witnesses and hubs four times. All passed at a load of 60. At about 150:

- `OverlappingRunsTest` failed as above, three times of three.
- `StandbysTest.aHeadThatIsLostBetweenAFetchAndItsCopy…` resent less than its lower bound each time. Its fault may strike before the first page arrives.
- `ForgottenRostersTest` once waited in vain for former witnesses to be released. By the code, an idle office does not check in when a second roster is recalled.
- `ForgottenOfficesTest` once could not delete its folder: see [2720](bugs/2720.md).

At a load of 200, seeds 1, 7 and 15 of `OverlapSimulationTest` ran out of time. The first two passed at a load of 10. The fix of 2347 is not ruled out as the cause.

## The scripts for the bugs of 0.4.0

On `cae6b87f`, 162 of 168 held, and one more on a quieter machine. Four held once they gave `voter trust`, `office confirm` or `--date-columns`, as the manual now asks.
The last expects a write that is rightly refused, and its backup now needs `--unchecked`.

Three that had become weaker also held as strict copies. Their abandoned writes carry tokens, the backup job runs before the founding too, and the restore waits until the restarted voter has read its folder's mark.
