# The independent check of 0.6.0

Clients recorded what they sent and got back while nodes failed under load, and checkers held that against the [promises](../docs/promises.md).
The last full round ran on `5819a7a8`, on one busy machine. **No checker found a broken promise. One history hung through a defect of the test, and passed once that was mended.**
One product fix followed. Three of the tests were [repeated after it](#after-the-last-fix), and passed. The failed simulation that prompted that fix is still unexplained.

## The last full round

The seeds were drawn at random beforehand, but for I's. Each ran once, and H once more with the mended test.

| | Test | Seed | Size | Outcome |
|---|---|---|---|---|
| A | `FeatureFaultsTest`, with restores, rules and slices | 26343 | 6 nights, 51 faults, 8 complete runs | Passed |
| C | `FeatureFaultsTest` without those | 1248 | 7 nights, 50 faults, 10 complete runs | Passed |
| D | `ProcessFaultsTest`, reviewed | 5428 | 5 offices, 4 nights, 4 complete runs | Passed |
| E | `ProcessFaultsTest`, disks go back | 21660 | 5 offices, 3 days, 15,853 writes | Passed. The old disks lost 923 writes, none unseen |
| F | `SimulationTest` | From 694910 | `seeds` 30, `ruled` 8, `hub` 15, `reviewed` 15, `checked` 8, `searched` 8 | Passed |
| G | `OverlapSimulationTest`, `RollbackSimulationTest`, `RollbacksTest`, `ErasedHistoriesTest`, `AgedClusterTest`, `VerdictModelTest`, and kills of PostgreSQL and MariaDB | From 694910 | Default sizes, but `checked` 8 | Passed. MySQL was skipped |
| H | As C, with `-Dflaps=true -Dsilences=true` | 15590 | 3 offices, 5 hubs, 4 nights | **Hung in its second night.** Passed with the mended test |
| I | As C, with the seed that failed on `960f992d5` | 15532 | 7 nights, 10 complete runs | Passed |

A, C and I took `-Doffices=4 -Dhubs=5 -Dfaults=4 -Dgap.ms=2500`. B, which is A without rules and slices, was not repeated.

### Why H hung

`SilentWitnesses` had destroyed the voter `hub-0001`, and brings it back only in the morning. The morning waits for the night's three tries at an erasure.
The first try got 207, as it should while a node is away. But the test's `HttpService.erase` takes the next voter for each try, and stays with it for an hour.

A thread dump showed that client still retrying, and neither live voter's trail had a later request. So it must have been calling the destroyed voter.
The others had a leader, and neither was at work on a request to erase. The test was stopped after nine minutes without progress.

The test is wrong here, and not the product. Since `c3202dba` a try passes over the voter that `SilentWitnesses` keeps away, and goes to the next.
It still waits for a voter under any other fault, and every erasure must still complete in the morning. Limits, timing, workload and seed are the same.
`c3202dba` had a second reader, who found the test as strict as before.

The same command then ran once, on the same product code, and **passed** in 307 s: 41 faults, 4 complete and 3 failed runs, 3 erasures and 514 checks.
`hub-0001` was destroyed again, a spare stood in, and that night ended with a complete run. The log does not say whether a try passed over it.
Owners flapped 7 times. Only the last night's 3 flaps had busy standbys beside them, with 16 pauses.

## After the last fix

`e65329e8` has the leader look for voters that it does not serve ([1200](bugs/1200.md)). A, D and F ran again on `e1a1a9dc`, with the same options, beside a full CI.
The seeds were drawn beforehand, and each ran once.

| | Seed | Size | Outcome |
|---|---|---|---|
| A | 24556 | 6 nights, 51 faults, 8 complete runs | Passed |
| D | 3846 | 5 offices, 4 nights, 4 complete runs | Passed |
| F | From 618058 | As above | Passed |

A reader who did not write the fix found no way for it to lose data, answer wrongly, deadlock or slow a close. It only makes a leader step down, and waits for that interruptibly, outside Ratis's lock.
It can cause a needless election. Ratis replaces a seated voter's failed sender in two steps, without that lock, and a look may fall between them. The old look, at each call of a voter, had the same gap. This was not staged.

Three faults of a new voter's sender were staged, once each. The last two are variants of `NeglectedVoterTest`, and are not in CI.

| The sender | Ratis logs | Without the fix | With it |
|---|---|---|---|
| Throws | A warning | Unserved for the test's minute | Served |
| Is interrupted | An error | Unserved for the test's minute | Served |
| Waits for ever for one answer, from the seating on | Nothing | Not run | **Unserved for the test's minute** |

So an interrupted sender is neither silent nor missed by the fix, as was first thought. **But nothing shows that the fix mends seed 36,** the simulation that prompted it.
That seed's log has neither the warning nor the error, so of these three only the last fits it. No cause of such a wait was found.
A voter that keeps refusing appends in `RaftInbox` would leave no line either, since `RatisSettings` mutes the sender's retries.

## Promise by promise

The counts are A's in the last full round. What C checks, I checks too.

| Promise | How it is checked | In | Count |
|---|---|---|---|
| A complete run is exact, and no fault spoils one | Brute force at the cutoff, which must have every office and earlier write | A, C, D, F, G | 8 complete runs, 4 failed |
| An acknowledged write is saved | Sequence numbers; all records each morning; stated losses against real ones | A, C to G | 3,906 edits |
| An office that lacks acknowledged writes takes no more | Writes to an office on an old backup or none | A | 3 restores |
| Results are durable, the latest, and never mixed | Reads at every voter | A, C, D, F | 662 |
| An interim result has no false pair, and every pair that it must have | Brute force | G | |
| Entities, their ids, links and the feed | Groups between two bounds; the feed leads from export to export | A, C | 363 exports, 248 links |
| *Distinct* removes a pair or shows a conflict | The same, through rewrites and withdrawals | A | 55 |
| Verdicts last, and erased text does not | Histories of notes; a search of the disks | A, C, D, F, G | 392 and 6 |
| Checks and searches are exact but for what they name | Brute force | A, C, F | 693 and 212 |
| A limited auditor sees their part and no more | Pairs, entities, links, feed and search | A | 234 views, 299 exports |
| The webhook tells of each run's end | A receiver that refuses some messages | A, C | 23 |
| Workbooks and Parquet load once | Lost answers and a killed office | A | 6 loads |
| `sync --follow` makes the office equal the table | PostgreSQL, `sync` and nodes are killed | A, G | 440 changes |
| A restore loses nothing that its backup has | An office returns on an old backup or none, and then a fresh one; all voters lose their state | A | 3 of each |

One promise is new: runs fail while an office remembers another that the voters have forgotten. No history above stages that, since A's backups of the voters are fresh.
`ForgottenOfficesTest` does. It passed, but for the expected failure of [1120](bugs/1120.md), a known issue. `DivergedLogTest`, with voters on old and foreign logs, passed too.

## Earlier rounds

**On `960f992d5`,** A (17506), B (11330), D (27770), E (20436), F and G (from 824476) passed. **C (15532) failed, and was not judged.**
Offices had retired until no pair was left, and `Searcher.finish` waited for a search that finds a paired record.
Since `d554b568` it demands a find only where brute force has a pair. That seed is I above.

**Between that round and the last full one,** five histories passed on intermediate commits, among them 31657 and 28732 on hubs. So did the simulations, but for one failure of `RollbackSimulationTest`.
That was a defect of the harness, which took a destroyed hub for an office. It was mended in `73a7d5b8`, and a second reader checked the change. The logs of these runs were not kept.

**Before those,** all passed. On `3c5efdfd6`: `FeatureFaultsTest` 32530 and 5634, `ProcessFaultsTest` 14993, and the simulations of hubs and checks from 700773. With restores, while that test was written: 22575 and 22670.
22575 loaded no workbook: the test's own lacked a styles part, `load` refused it with "null not found", and the retry took Parquet. Such a refusal now fails the test.
Since `8f6537bd` a workbook without styles loads, unless a number names a style.

## Whether the checkers can fail

In an earlier round, a copy of the program that ignored *distinct*, and listed whole entities to a limited auditor, was caught on real processes as `WRONG_ENTITIES` and `BEYOND_SCOPE`.
`FeatureCheckersTest` and the three `*BitesTest` classes passed on `5819a7a8`. No fault was planted in `sync` or a restore.

## Three fixes on real processes

These were staged once on `85a992516` or just before it, and are not in CI.

| Bug | Staged | Outcome |
|---|---|---|
| [721](bugs/721.md) | A head is paused through an erasure | `erase` exits 5 and names it, and 0 once it is back. The office's folder is gone from every slice. Two other tries exited 0 at once, since the head had woken early. The race itself was not staged |
| [770](bugs/770.md) | The leader's work folder is full, with 160 MB of heap and 25,000 pairs with long ids | The lead passes on, and the run is exact after 72 s |
| [771](bugs/771.md) | One of five hubs has 3 MB for its work, with 300,000 records | Both runs are exact, the first without that hub. **But its disk still filled to the last byte for a time.** `DiskReserve.requireRoom` did not count what was arriving |

Since `c268ec12` and `fc78742f` a slice claims room before it writes a segment. That is tested on simulated disks, and was not staged again.

## Not covered

- The bound of 10% on bytes, which these clusters are too small for; upgrades; real power cuts.
- Early pages were not counted. These offices are so small that they may [finish signing first](sending-while-signing.md#early-pages).
- No history above sets out to make a voter's state differ from the leader's on the same log.
- Under random faults: a restore of the voters that loses runs or offices, *distinct* on a cluster, search on interim results, and the webhook's new and gone pairs.
- A followed table changes only before a run is asked for, and links and *distinct* verdicts rest while the voters are restored.
