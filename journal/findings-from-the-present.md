# A finding follows from the present

**Problem.** "Fixed" was a stored history of nightly steps. The leader replayed old settings at the offices, and logged who was parted or corrected in each run. A step that was missed or wrong stayed: [2628](bugs/2628.md), [2942](bugs/2942.md), [3005](bugs/3005.md). A record that no rule could read passed for a corrected one: [3201](bugs/3201-findings.md).

**Decision.** A lapsed confirmation's outcome in a run is a function of three things:

1. The verdict: its records, their pairs, and the rules that had them together, with each one's reading.
2. The run's result and settings.
3. Each record's *presence* at the run's cutoff: deleted, edited, unedited, unread, lost, retired or unknown.

A run is exact. So two records that are still compared, under rules that read them alike and ask no more, can only have been parted by an edit. No tokens need to be fetched to know that.

| Option | Why not |
|---|---|
| Ask no office, and list every pair that has gone as "no longer paired" | A result names only records that match. It cannot tell a deletion from a renamed column, so nothing could ever be fixed |
| Ask the offices when a list is read | With a tenth of them away, a list would change with each reader's luck |
| Stop asking once a finding is fixed | That is a history again. A record that returns under a stricter threshold would stay fixed |
| Let the settings count under which the verdict last held | That is 3005. The settings of the judged run count, and only if the present ones are no stricter, which also keeps [383](bugs/383.md) mended |
| Compare the rules' stored digests | They cover every office's map, so each new office would have made all earlier findings unfixable. The verdict's own reading has only its offices' maps |
| Take a new revision of the tokeniser for a change of settings | No finding from before an upgrade could be fixed by an edit. Instead the record must have been written since, in a column that is read |

The leader logs presences only when they change. A silent office's records are logged as unknown, so an older answer never passes for tonight's. Unknown gives *pending*, unless the other record is deleted.
A result that lacks offices needs one more case in `Outcome.of`: a pair that is only undecided is pending.

**Telling a lost column from an edit.** The first idea was that any named column without a value makes a record unread. But clerks empty values, and offices have optional columns. A column now counts as lost only if the record had it, and one of these holds:
it is gone, and the record has gained a column that no rule names; the value is there but its role reads nothing; or none of 2,000 evenly spaced writes of the office has a value there, and none or at least three have it empty.
At first an empty value beside a new column passed for a renaming too. `SimulationTest`, whose edits each bring a new field, showed that.
Without named fields or roles, nothing is lost: names do not count there, and a correction often replaces all of a record's fields. That leaves [3660](bugs/3660.md).

**Entities.** A record that has lost a column is *undecided*, and its entity keeps its members. We considered hidden links, which are capped at 16 MiB and shown to auditors. We considered publishing no entities, which one office of 5,000 could then stop for all. The table's manifest lists those records instead, and the leader asks about them each night.
The first night's question is put only about records whose clusters have come apart.
Publication first waited for every such answer. But then a clerk's ordinary fix held up the run until that office was back (3890). It now waits only for an office that [reported a lost column](unread-columns.md) with its cutoff.
So if an office renames a column in too few records for that report, and leaves before publication, their entities can end ([3661](bugs/3661.md)). Their findings are still not fixed.

**Costs,** none of them measured.

- Each night, the id of every record of a lapsed confirmation goes to its office, and about four bytes come back. That grows with all findings ever fixed.
- A fix by an edit is listed as no longer paired while the threshold is higher than the confirmed one, or once the partner's office has retired. 0.6.0 kept it fixed, rightly or not.
- Until all nodes are upgraded, an upgraded voter lists pairs that have gone as pending.
- If an auditor confirms records while their office is away, and its column is renamed before it has given their digests, only a column that is spoilt or gone from the whole office is noticed.
