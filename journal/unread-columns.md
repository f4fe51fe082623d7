# Seeing columns that are not read

## Problem

A renamed column ([3201](bugs/3201-findings.md)) and a role that reads none of an office's values ([3304](bugs/3304.md)) both look like an office without duplicates.
`TokenCensus` saw only records that no rule covers, so one intact rule hid them. The alarm must last, cost a night next to nothing, and be rare enough for 5,000 offices without an operator.

## Who judges

| Option | Why or why not |
|---|---|
| Offices send their counts, and the run log keeps what is usual | It survives an office's disks. But every office would send and log some ten counts a night, the state would grow with offices times columns, and acceptance would need a new kind of entry |
| Owners count signatures by rule | They see rules and not columns, and a name that loses its surname still signs |
| **The office judges, and tells only of trouble** | Chosen, and the only one built. A healthy office's cutoff has the bytes that it had |

The price is a local memory, on both disks. With both gone, a column that stopped beside others of its role is taken for usual. `unreadable` and `empty` need no memory, and recur.
An office that is away keeps its alarm, and fails the check anyway. `profile` asks the offices when it is called, and names those that do not answer.
Reports and the status name columns only from cluster version 5. An older voter would drop the field and so diverge, and an upgrade waits for `status --check`, which nobody could yet satisfy by accepting.

## Counting without a pass

| Option | Why or why not |
|---|---|
| Subtract what the dead versions held | An erasure or a compaction takes their text, and the counts would drift |
| Count at each write | The write path would need the rules, which an office does not store |
| **Three bits for each version and column** | A night reads its own writes, and clears the bits of those that died. Four million versions and ten columns take 5 to 15 MB, by arithmetic |

A change of the rules' columns or conditions costs one pass. A threshold does not.

## What is an alarm

| Test | Why or why not |
|---|---|
| The share that is read falls since last night | It is over the next night. A renamed column in new records alone moves it by 1% |
| It falls below its best | A load of another kind of record, or a purge, would raise it |
| **Values are fewer while records without one are more** | Neither a deletion nor a new record does both. It finds rewritten records |
| **New records have under a twentieth of their usual values** | It finds a writer that changed while old records stay. Records that no rule is for are left out, or a night of deeds would raise it |
| **Over a fifth are unreadable** | Dates that need an order of day and month are 36% of all, and should raise it |

The limits are a judgement, and were not fitted to any office's history. A loss under a twentieth of a column shows only in `profile`, but it adds up from night to night.
A role of two columns is still read when one goes, so each column is watched too. A column is let off when others of its role have gained what it lost, as when the map gets the new name.
The first version let one column's gain excuse any number of losses, and then forgot a gain after one night. A test with two renamed fields showed both.

## On real processes

With `hist50k` in four offices, a rename of one office's surnames cost 60,000 of 281,242 pairs, in a complete run. The report and the status named the column, also after a restart, until it was accepted.
Before it, 7% of that office's dates were unreadable and nothing was named. Its counts took 75 KB for 12,644 records and nine rows. With one office paused, `profile` showed the others after 33 s.

## Not tried

No cluster of 5,000 offices has run it. There, `profile` without `--office` makes one call to each, as `status` does.
