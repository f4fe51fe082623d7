# When a plan is renewed, and what a night should take

**Problem.** At four times its records a plan was renewed, whatever that gained. The registry would have reached that on day 240, and paid about 200 nights' bytes for a plan of the same resolution.
Two calm clusters met it at 1.5 and 2 times: their plans had been learnt once 90% of the offices had cut, and the largest had not. And the estimate of a night was a model's, which said 9 s while nights took 450.

## What an old plan costs

600,000 `national` records in six equal offices, with one hub, seed 8801. The plan was learnt from each office's first records, and the rest then came in one run, with renewals turned off and no amendments. One run each, on a busy machine.

| Learnt from, for each office | Bytes a record | Crowded | Seconds of joining and verifying |
|---|---|---|---|
| 20 | 24.8 | 599,901 | 48 |
| 100 | 21.6 | 599,310 | 40 |
| 300 | 18.4 | 580,667 | 45 |
| 1,000 | 13.0 | 253,997 | 18 |
| 5,000 | 11.0 | 129,310 | 11 |
| All 100,000, with the sample's bytes | 12.0 | 16,581 | 7 |

A plan lists at most one word for every two records of an average office, and that is what a young plan lacks. From a few thousand records an office on, growth costs it few bytes, and mainly time. `mixed` records took 25.1, 22.1, 20.7, 18.5, 17.4 and 15.1 bytes in the same rows.

## Options

| Option | Outcome |
|---|---|
| Renew when the resolution would change | Rejected. That is at 1, 60 and 200 million, and at the first of these a night takes seconds under either |
| Never renew unasked | Rejected. A trial with a hundred records would fix a plan that doubles the bytes for good |
| Plan for ten times the records from the start | Rejected as a default, since finer ranks cost every first run about a tenth more. It is `--plan-for` |
| Renew for a reason | Chosen: the plan is young, or the run sends most records anyway, or a fresh sample shows that nights would halve |

The last reason is the planner's own rate of exchange: half the time is worth a seventh more bytes, and 50 nights are a seventh of a year. The sample is taken only when the model's night passes a minute, and again at each doubling.
No cluster has been run into that case; `PlanRenewalTest` takes the decision through it.

A first plan cannot know which office is the largest until it has cut. So the planner now waits for all of them, for as long as its patience lasts. An absent office delays a first run by those 30 s, and a night not at all.

**A limit.** The review compares two models, and takes the old plan's cells to be as even as its own sample said. A plan made under `--plan-for` from one kind of office can so leave one cell too large, unseen. Slices then share that cell.

## The estimate

It is the median of the last three nights, which the leader logs. Reading it from the runs' reports would have saved that entry, but with 1% of the offices away, a run's own time is days.
So a night ends where nothing more can be done without the absent. Nights that resend a cell, or have no writes, are left out.
