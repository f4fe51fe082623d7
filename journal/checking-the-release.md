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
