# Entities: lasting ids, and a feed of their changes

## The problem

A registry acts on a match in its other systems, and had nothing to hold on to. One new pair renumbered all 5,784 unchanged clusters. Three rules gave 16,273 clusters for about 5,000 people.
A verdict of *distinct* split nothing, and two records that the rules miss could not be linked.

## The model

A record is its office and id. For one complete run, with the verdicts of one revision:

1. Two records are **judged distinct** if, under some rule, they are a pair whose own verdict is *distinct*, or a pair without one (and not pending) in a cluster whose verdict is.
2. The **edges** are all rules' pairs that are not judged distinct, and the links whose two records the run has.
3. An **entity** is a connected group of two or more records. It is **in conflict** if two of its records are judged distinct.
4. A former entity's **heir** is the group with most of its records. A tie goes to the group with the first of those records by name. Without any, the entity has ended.
5. A group takes the oldest id of those whose heir it is, and the others are merged into that. Any other group gets a new id.

Rules 4 and 5 cover a night in which entities split and merge at once, and depend on no order of work.

| Question | Options | Chosen, and why |
|---|---|---|
| Who keeps the id in a split | The part with the oldest record; the largest part | The largest: fewest rows change in other systems. A record's age is known only at its office |
| A link between records judged distinct | Refuse it; let the newer win; a conflict | A conflict. It needs no order between two logs, and shows that two auditors disagree |
| A link after an edit | Lapse, like a verdict; hold | Hold. It exists because the text does not show that the two belong together |
| A link after a deletion | Keep the record; end the link; sleep | Sleep. An entity must not name a deleted record, and a sync may delete and restore a row. Only the office knows of a record that is in no pair, so each run asks it |
| An office that is silent then | Wait; drop the link; leave it as it was | Leave it. Pairs must not wait for a link |
| A verdict on a record that was written since | Let it be pending; ask first | Ask first. The carrier settles verdicts only after a publication, so a change of settings would have joined every such pair for one night, and burnt an id on it |
| A distinct cluster of 50,000 that another rule pairs too | Subtract its pairs; part any two of its records | The second, above 1,000 records. The first compares 1.25 billion pairs twice. The limit is on the size, not on whether it is a block, which users cannot see |
| An erased record in a kept run | Decide that run again; blank the id | Blank it. Deciding again would issue ids in the past, and break readers that have replayed that run. The next run tells the rest |
| Telling a reader that an erased record left | Name it; say nothing; name those that remain | The last, so that a replay stays exact and no id outlasts its erasure |
| Conflicts in the export | A column; a filter | A filter. A column would need a seventh kind of change for the replay to be exact |
| Entities that no voter has | Fail runs; start anew; publish without | Publish without, and go on naming the lost table. Its files may return, and only an admin gives ids up |

An id is the founding id, the run and a count. A plain counter would be issued again if all voters went back to an older disk. A run's number is not, since offices remember it and the leader skips past it.

## The five causes of bugs

| Cause | How it is met |
|---|---|
| A guess in place of a fact | The leader logs the verdicts' revision, and files what it took out. Nobody works that out again |
| A lasting thing that points at a passing one | A table names its records by office and id, and needs no result. The last result only spares work. A cursor is checked against the runs that the table lists |
| A local copy that nothing reconciles | Files are named by their digests, and the run log names those that count |
| Work bounded in records | Batches, pages of the feed and links are bounded in bytes |
| A feature tested alone | `EntitySimulationTest` has rules, erasures, lost results, wiped voters, killed leaders and a restore. Every other cluster test now makes entities too |

## How a night's table is made

| Design | For | Against |
|---|---|---|
| An id for each cluster, in the result's own files | A few bytes an entity | Ids would be lost with a result, which the runbook tells operators to delete. Not built |
| A table with names, copied from the leader | Simple | 59 bytes a lone pair for each voter, where the whole duplicate costs 85. Not built, but it is the way out for a voter that cannot make the table |
| The same table, made by every voter | About 800 bytes a night | 3.6 GB beside a result of 3.9 GB. Chosen |

A night starts from the clusters that its result gains or loses, and from changed verdicts and links. It follows their records through other rules' clusters, former entities and links until nothing more is reached.
The feed has no files of its own: a night's changes point into the names of its segment, so a first run does not write 60 million ids twice.

The first build (2eda36e30) was profiled at 16 million pairs under three rules, with 4 cores of a busy machine, one run each.

| Change | Before | After |
|---|---|---|
| Clusters that a compaction only moved are matched by sequence number, and passed over. The guess that compactions were too small to matter was wrong: all rules compact in the same night | That night: 13.3 s, 28.7 of CPU | 2.8 s, 6.6 of CPU |
| All cores read ids, and three batches are under way at once | An ordinary night: 1.0 to 1.4 s | 1.1 to 2.1 s under twice the load. No gain was shown there, and it was not timed alone on idle cores |

[The benchmarks](entities.md#benchmark-entities) have the figures at 60 million pairs. The goal of 2 s is missed under one rule, by 0.1 to 0.6 s.
Such a night looks for about 800,000 names in about 130 segments, which is 100 million looks into Bloom filters. At 5 ns each, and four cache misses of 100 ns a name, the floor is under 1 s of CPU, against 8 measured.
That search was half of the profile. One filter over all segments would spare most of it, but would take 150 MB of heap, or be rewritten each night.

## What the models found

- An erased record's `remaining` first listed what the entity has after the run. A reader then lacked the records that the next `split` of that run moves. It now lists those too.
- Once a batch's heap was a guess until its ids were read, a batch could leave clusters out and then count as complete. That gave one id to two entities, and never reached the main branch.
- At first a lost file of verdicts, or a fault in their index, failed the whole run. A run's pairs no longer depend on either.

## What is left

- Under other rules, or after a lost result, every record is looked for in every segment of the other rules. That was not measured at 60 million pairs.
- So it is after an erasure that takes a record out of a cluster with a verdict of *distinct*.
- Two dense halves of a block that only distinct pairs join are compared pair by pair.
- The first night after a million verdicts takes 8.3 s.

## Benchmark: entities

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

`cluster.entities.EntitiesBenchmark FOLDER 60000000 RULES VERDICTS SEED`, in the test classes, times one voter with 8 cores and 4 GB, at 60 million lone pairs with UUIDs. The jobs ran side by side on 32 cores of an AMD EPYC, with seeds 9401 to 9406.
The must for a night of 400,000 changed pairs is 10 s, and the **goal of 2 s is missed** in half of the nights.

| Seconds that entities add | Nine such nights | One more, after verdicts of *distinct* | 300 changed pairs | Disk |
|---|---|---|---|---|
| One rule | 2.1 to 2.6 | 2.8 after 200,000 | 0.1 | 3.6 GB |
| Two rules | 1.6 to 2.4 | 8.3 after a million | 0.2 | 2.1 GB |
| Three rules | 1.5 to 3.0 | 4.4 after 200,000 | 0.1 to 0.2 | 1.5 GB |

With `-Dentities=true`, `FirstRunBenchmark` publishes 30 million pairs in a heap of 2 GB in 79, 97 and 89 s, of which entities take 21, 31 and 21.
Their calls between three voters take 812 bytes a night, which is 0.6% to 0.8% of the payload at 600,000 `national` records in 12 offices. The entry that publishes a run also grows by a few digests. The must is 3%.
