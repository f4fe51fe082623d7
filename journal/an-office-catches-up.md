# An office catches up before it answers

Release 0.6.0 guarded an office's writes and cutoffs, but not what it showed, nor the writes that take no number. The invariants now are:

1. A process shows a record only if it has passed complete evidence since it last started, stood still or gained its address, or an admin has trusted it since.
2. Every acknowledged write is in the position that its witnesses hold.
3. A finding of loss is undone only by a check that began after it.
4. A write that is sent twice under one token is carried out at most once.

## Reads wait for complete evidence

| Option | Outcome |
|---|---|
| Wait for the voters | Not enough. They log a position once a night, and only the witnesses know of the day's writes |
| Wait for as much as a write does | Our first guess. But with two of three an office may write before it has heard any witness, since they refuse a fork. A read meets no such check |
| Wait for any two of three | One of them may have gone back with the office, and the manual promises that it takes two |
| **Wait for complete evidence** | Kept. It is what a cutoff needs |

Writes without a condition keep the weaker rule. So an office that has restarted together with one witness, while another is dead, can still file over the API ([2026](bugs/2026.md)). The commands read first, and so wait.
With no witnesses, an office that is cut off still goes on by itself, since that is what the setting is for.

`voter trust` at an office that is cut off opens its reads, until a voter answers. It then waits for its witnesses like any other, since an admin may have trusted a voter's log and not thought of its records.
At a node that is no voter and waits for no check, the command now fails. It used to say that the office went on, and changed nothing.

## A pause counts as a start

A process that has passed complete evidence stands in for an absent witness, and [a snapshot of its memory](bugs/2564.md) keeps that belief.

| Option | Outcome |
|---|---|
| Never let it stand in: delete `Weight.NEEDS_THE_OFFICE` | It does not close the hole, since a restarted witness also catches up from the office's word. Without both, no run completes after a power cut of the hubs if one does not boot. And in a cluster of three, one absent office holds up the other two, so there is no interim result. We tried it: interim results lacked an office that was up (`UnheardRunsTest`), and no stand-in replaced a silent spare (`LostWitnessTest`) |
| A complete reading before publication | Not built. The office and its witness would have to be up together, which overlapping runs do not promise |
| Compare monotonic clocks with a peer | It would see a machine whose clock goes on from the snapshot. But the peer has often just restarted |
| **A gap of ten seconds on the wall clock ends the standing** | Kept, for offices and witnesses. Only the paused are refused along with the resumed, and not those that ran on |

The gap is looked for at each use, so no request slips in before a background check. A clock that is stepped counts too, and costs a check-in.
At first it read the clock that tests move on by a day for each night. Every node then seemed paused, and an interim result lacked an office.

## Saves of the same text

| Option | Outcome |
|---|---|
| Give them a sequence number | Programs read a number that moves as a change |
| Void all marks at each start | Every restart would make `load` and `sync` begin again |
| Witness them, and treat their loss like any other | A restore from a backup that has every record would then need `accept-loss` |
| **Witness their count since the last numbered write, and cover a loss** | Kept |

The office logs one touch that stands for all records. A write whose condition is older gets `RECORDS_LOST`, as after a compaction, and begins again. No operator is needed.
A lost touch may have been the erasure of a deleted record. The node's log then says to repeat erasures, as the manual does after a restore.

## Repeats

The office keeps its last answers, by fencing token and, for single writes, by idempotency key. That is 3 MB, or about 8,000 writes that have both.

We did not save the token with the version. It would not help once another write has replaced that, and would add 8 bytes to every version. A token that is forgotten is refused, which is safe, and the refusal says that the first try may be saved.
A bulk write is not known by its key, since its body is read only once, and a new write under an old key could then not be saved.
Nor does it lose to an equal one unless it asks: a `load` that is run again is another process, and meets its own lines.

## Receipts

A client keeps the highest position of each history and presents it. It understands only scope and rank, so the run log uses the same header.

- A receipt that the log lacks stops the office. So only admins and the office's writers get and present them, who could delete every record anyway. A signature would admit readers, but needs a key that outlasts both rollbacks and renewals.
- The file is beside the credential. In a home folder, a copy of a cluster would be shown the original's receipts, since both have one authority.
- The office holds the receipt against every later check-in and cutoff. The run log cannot keep it if the office has meanwhile written past that number.

## What a write costs

Four processes on loopback, with three voters. One client wrote 400 single records in a row for each figure, after 600 to warm up. The releases ran alternately, three times each.
Bytes are those of UDP between the nodes, with headers. Times are medians. The load was 53 to 204 on 32 cores, so only times of one run can be compared.

| | 0.6.0 | Now |
|---|---|---|
| A new record: bytes | 164 | 164 |
| A save of the same text: bytes | 0 | 169 |
| A new record: ms | 7.3, 6.4, 12.6 | 6.5, 10.2, 16.7 |
| A save of the same text: ms | 4.5, 5.0, 6.5 | 6.4, 9.1, 20.4 |
| A new record, with an older receipt presented: ms | 6.5, 7.4, 15.2, and no receipt | 5.8, 8.5, 14.3 |

So a save of the same text now costs what any write does: a round trip to the witnesses. A batch of them shares one report.
A receipt takes 110 bytes each way between client and office, and none between nodes. Checking an older one reads one block, which is lost in the noise here, as is keeping the answer for a repeat.
The wait for evidence and the watch for pauses send nothing with a write. A start makes one more small call, to find a voter that answers.
