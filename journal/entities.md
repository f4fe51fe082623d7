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
