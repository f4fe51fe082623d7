# Checking the release

## Simulated clusters

The seeds ran on virtual machines of four cores, twelve at a time. One costs 4 seconds of CPU, 6 to 7 with verdicts or rules, and 8 with overlapping runs.

| Commit | Seeds | Failed |
|---|---|---|
| e4d92ff | 20,000 | 14 |
| 219d3f8 | 5,768, without the plain scenario. They were stopped for the next fix | 2 |
| 5d1dd3c | 10,032 | 1 |

| What happened | Seeds | Cause | Remedy |
|---|---|---|---|
| Runs stalled for good | 7 of 1,920 with overlapping runs, such as 3071011 | A run passed its deadline while its result was copied, and another run was open. Since [the fix for late files](checking-verdicts-and-erasure.md), voters refused that result as not ready, so the leader asked for ever | The refusal is final, and ends the attempt. `LateDeadlineTest` hung before. None of 4,104 later seeds stalled so |
| Two voters out of three made no progress | 5400010 | Ratis threw during an append, because the first snapshot was written just after it had listed the folder. That this stopped the follower is inferred from the log | `SnapshotStorage`. Its test shows the exception, but not the stall |
| A verdict appeared under another rule | 3112052, 3382006 | One run dropped a rule and brought in another, so the verdict passed on, as documented. The checker did not know of that | It now accepts just this case |
| A new cluster took no writes | 3140062, 3190040, 3212028, 6090040, 7160032 | One voter got a foreign log in the first seconds, and another restarted, seemingly before it held any. No log then has a majority | **None.** The voters name the two logs and wait for an operator, whom the scenario lacks. Guessing could adopt the wrong log |
| A saved verdict was not shown, though its history was | 3060069, 3380055 | Inferred: a record had been rewritten with the same tokens before the verdict. Results keep its old version's name until its office sends everything again. That office was then away, so the verdict could not be carried. In one seed a verdict given meanwhile did not show in the older run | **None.** Only the office can tell that the two names have the same tokens |

Seed 1024715, which had left an erased note, passed 50 replays.

**A wrong guess.** The fix for late files was reviewed for races, and passed 500 seeds with verdicts. Nobody asked what a leader does with the new refusal, and those seeds have no overlapping runs.

## Records built to lose a pair

None was lost.

| Aim | Trial |
|---|---|
| The join by keys | `EdgeSignaturesTest` plants matches whose differences come first, at every second rank or in a tied last rank. They have 1 to about 3,000 tokens, at eight thresholds. 180 small cells passed, and five of a million signatures with a node's own tuning. With one key too few, five of its nine cells fail |
| Keys, confirmed digests and short records' crowd limits together | A copy of the program used them at every size. It passed 120 seeds of `EdgeRecordsTest` and 200 of `OverlappingRunsTest` |
| Absences in a large join | `ManyCandidatesTest`: two offices that are never up together took five turns, where one pair takes up to four. Each interim result had every pair among the others |

Power sums and pivots were also read against their arguments. No tokens were built to collide in the sums, beyond those in `MemberFetchTest`.

## Upgrading a used cluster of 0.5.0

Earlier trials of the upgrade were throw-away scripts. `scripts/check-upgrade` now runs `UpgradeTest`, which puts the fault tests' clients and checker on processes of both releases. It takes about six minutes, and is not in CI, which has no built 0.5.0.
The office that `sync` writes and that accepts a loss stays outside the recorded history, whose checker foretells sequence numbers. It is compared with its table each morning instead.

Seed 3 on 9833bf70 broke no promise in 1,272 acknowledged writes, 17 runs, 586 full reads, 451 verdicts and 11 erasures. After 0.5.0's backups were restored, the next run had the pairs of the backups' day.

| Finding | Remedy |
|---|---|
| 0.5.0's `voter backup` checks the names in the archive, and refuses `entities/`. It exits 2, and leaves the former backup alone | An upgrade step. Leaving the entities out for that client would make a backup that loses their ids |
| 0.5.0's commands refuse a `cluster.json` that lists hubs. With `--url` they work | An upgrade step |

**A wrong alarm.** The run after the restore first differed from the backups' last run by eight pairs. Writes had raced with that run's cutoff, so the offices' backups held more than it. The test now makes a quiet run before the backups.

What the upgrade resends, in `bytes_moved`, for 200,000 `regional` records in four offices. Each was run once, and the last night equalled the oracle.

| Values | First run | Night on 0.5.0 | First night after | Second |
|---|---|---|---|---|
| `canonical` | 816,664 | 15,904 | 845,768 | 17,467 |
| `as-written` | 806,304 | 15,938 | 51,490 | 20,694 |

The 51,490 bytes were a night of "changes only", just after every node had restarted. They were not traced further.

## Upgrading a used cluster of 0.6.0

`UpgradeTest` now also holds a link, the entities' ids and the trail's gaps against the upgrade, and the first two against the restore.
The checker has one verdict for two records, and 0.6.0 one for each rule. So auditors judge two records under only one rule until the upgrade has ended, and this test makes no conflict between rules.

Seed 1 ran three times. The last, on 7be0706e, broke no promise in 1,232 acknowledged writes, 17 runs, 692 full reads, 343 verdicts and 9 erasures. No other seed was run.

| Finding | Remedy |
|---|---|
| In the first two, entities stayed whole after their pairs had gone. A write had emptied a rule's column and brought a new one, which passed for a renaming (3942) | Fixed. Its cause is not in the upgrade |
| `trail` exits 5 for the office that was restored | None. 0.6.0 states that gap before the upgrade, and the test now requires that it stays the only one |

## The tenth, at its lower limit

Promise 5 named three profiles. Before it was widened, `bench --records 200000 --offices 4 --seed 6121 --days 0` ran once for each of six, without hubs.
`national` moved 0.79%, `mixed` 0.86%, `zipf` 0.90%, `tabular` and `storm` 0.93%, and `dense` 0.95%. So few offices flatter it, since the owner keeps its own signatures.
The figures for 100 offices, 2.1% to 2.7%, are of 0.4.0.

## A cutoff within a pass of `sync`

An upgrade from 46065827 failed once, since a run had 1,626 records where the checker expected 1,625. The test was wrong: it took its synced office to have 50 records at all times.
A pass saves two rows and then deletes one. That run's cutoff there was 108, and those of the four runs around it were 85, 94, 112 and 118, each the end of a pass. The test now expects 51 records at exactly such a cutoff.

## The release candidate of 0.6.0

These ran side by side on `75a0bece`, the upgrades on a commit later. Only the fixes of [2960](bugs/2960.md) and [2970](bugs/2970.md) changed the product afterwards.

| Check | Outcome |
|---|---|
| `UpgradeTest`, from 0.5.0 and from 46065827 | Both passed |
| Eight recorded histories, with 224 faults | No lost write or inexact run. One checker objected to seven refused backups. Six were of a retired office, and one of an office that had been cut off as it joined again |
| The 172 scripts for the bugs of 46065827 | 169 held, seven of them as adapted copies and four with a library that accepts cluster version 4. The others are 2025, 2142, and the break that the changelog states for 2169 |
| The 168 scripts for the bugs of 0.4.0 | All held, eight of them as copies. Two first ran out of time on the busy machine, and held on a quieter one |
| The archive, and a clone | Each ran `demo` outside the checkout |

Of those eight copies, three are stricter than their originals: their abandoned writes carry tokens, the backup job runs before the founding too, and the restore waits for the restarted voter.
Three give `voter trust`, `office confirm` or `--date-columns`, as the manual now asks. Two ask less: one needs `voter trust` ([2733](bugs/2733.md)), and one expects a write to be refused, as it rightly is.
