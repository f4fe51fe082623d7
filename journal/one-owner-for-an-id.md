# One owner for an id

## Problem

The log said which source wrote a version. An edit by hand made a version of no source, and the table was to win over it. So a pass could not tell a clerk's edit from an application's own record under the same id.
It guessed, from the time of the last load and from how alike the texts were. That lost records in [2861](bugs/2861.md) and [3004](bugs/3004.md), and stopped a sound source in [2961](bugs/2961.md).

## The rule

1. An id belongs to the source that last wrote or claimed its record, or to none. A write by hand keeps that, and a deletion ends it.
2. A pass replaces only its own ids. It takes an id of no source if the text is equal, or on the operator's word. It takes another source's only if it replaces that source.
3. A pass deletes only text that its source wrote or claimed.

`SyncModelTest` plays these against a map, with three tables, broken passes, rollbacks, compactions and writes during passes.

## Where the fact lives

| Option | Outcome |
|---|---|
| **The index derives it.** A put without a source names the version that it replaces, and inherits its owner. A compaction writes that down as the source's tag without its sign bit | Chosen. The log's format stays. Edits that 0.6.0 logged have owners too, unless it has compacted them. 0.6.0 takes the unsigned tag for a forgotten source's, which is how it treated such records |
| A new kind of entry for an edit | It would wait for a cluster version, and know nothing of earlier edits |
| An edit simply keeps the tag | A pass would delete a clerk's text with the row. 0.6.0 promises that it stays, and an archive that is loaded over a table's last rows rests on that |
| Lists of ids in the register | Untrue after a restore, and ids would outlast an erasure |

**Built and dropped:** a pass gave up an id whose row had gone and whose text was somebody else's, so that no later row could replace it. It cost a second kind of write, and the random test of `--follow` failed on all four servers: a row that is deleted and comes back then needed an operator.
The id now stays the source's. A later row replaces the edit as any row does, and the pass names it.

## The edges

| Case | Decision |
|---|---|
| Two sources, equal text | Never taken. Each would take it back in turn, and the first to lose its row would delete the other's record |
| Two sources, one clash | The row is skipped. 0.6.0 refused the whole pass, so one id made the office overdue |
| A first pass meets another source's ids | Still refused whole. It is mostly that source under an edited query, and skipping would split one table between two names |
| `--force` | It takes nothing. It is the answer to a large change, and would have taken an application's records on the way |
| `--follow` | The log does not name a skipped row again, and the checkpoint may hold no id, because of erasure. So passes are full until the clash ends |
| Deleted by hand, then written again | It has no owner, and its row is skipped. The same goes for an erased id that somebody writes anew |
| A restore | Owners go back with the records, since both are in the log |
| The upgrade | A source owns what 0.6.0 tagged, and the edits of it that the log still shows. An edit that was compacted before a pass had replaced it costs one `--take-over` |
| A source whose last good pass was under 0.4.0 | Its ranges of sequence numbers are no longer read. They could cover another table's records, and a pass believed them if half had a row. It now takes its equal records, and `--adopt` the rest |

## An overdue source

The guess was that it holds up the other offices, as the message "so runs wait" said. It does not: a refused cutoff is an absence like any other.
With six offices of 0.6.0 on real processes, the interim result came 2.4 to 3.2 s after the request in six runs, whether the overdue office was the leader, the cell's owner or neither. It named that office, and lacked no cell. Only the words were changed, and `OfficeInputsTest` now holds the behaviour.
