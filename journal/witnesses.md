# Witnesses

## The problem

Release 0.5.0 [lodged each write's position](lodging-positions.md) in the run log. That cost 2.3 to 2.8 KB and two or three round trips for a lone write, and held an office to 200 writes a second.
When no voter answered for 3 s it acknowledged anyway ([bug 449](bugs/449.md)). Refusing instead would have stopped every office for the 18 to 41 s of each failover.
But a position needs no order among offices, so it needs no consensus.

## The design

- Each office has a **panel**: some named witnesses, of which some are needed. By default that is two of three. `WitnessChoice` derives it from the roster.
- After its own sync, the office reports its position to as many as are needed. It turns to the spare when one fails, or is later than twice its usual round trip and 100 ms.
- A witness appends what has arrived to one file, syncs it, and answers.
- A report names what it **follows**. A witness that holds something else sends that back, and the office must find it in its own history before it asks again.
- A check-in and a cutoff read the panel, and the office's history must pass every position that they find. The leader puts one question to each witness, for all offices.

The manual promises only that every office reaches the voters, and that voters reach every office. So an office's witnesses are voters, and only a voter's include another member.
That is also why a cluster with one voter has one witness by default, however large it is.

## Why no acknowledged write is lost unseen

Take a write that was acknowledged under a panel of three, a run that was asked for later, and suppose that the office and at most one other node go back.

1. **Two witnesses had synced a position at or after it.** An answer waits for all that the store holds, so this covers a repeat that changes nothing.
2. **A witness never gives up that evidence.** It replaces a position only by one from a process that has found the former in its history. What it learns from others is added, and replaces nothing.
3. **Every reading includes it.** A reading is complete if all three answer, or two that have caught up from both others since they started. Of the two holders, one has not gone back.
   Either that one answers, or the other does, and then it has not gone back either or has fetched the position again.
4. **The cutoff is checked against it.** The reading begins after the run was asked for. The office gives a cutoff only if its history passes all of it, and it is complete, or the same process has passed a complete one before.
5. **A stated loss covers it.** An office gives up its lost writes only after a complete reading, and names the latest position that it lacks.

**A race in step 3.** A confirms a position, goes back, and catches up from B before the report has reached B. Then B confirms, and the office counts two where there is one.
So a fetch begins a new epoch at B, which is part of what a report follows. B refuses once, and the office then discards every receipt for a report sent before that refusal.
This is the idea of crash vectors, at no cost in bytes. A lease would have done too, but it must outlast the slowest link's round trip, and the catching up would have had to wait as long.

**While witnesses or the setting change.** An office uses its old panel until it hears of the change, so the run log keeps it as a former panel, and a reading needs a quorum of each.
The office releases them in three steps: it adopts the new roster, passes a complete reading, and logs a position taken after both. The release counts only under that same roster.
A write reads the roster after it is saved, so it is either covered by that position or held by the new panel. A process reports to no witness before a check-in, so an old disk's roster cannot revive a released panel.
A former witness that was retired or replaced as a voter is asked but not waited for. So before either, a voter reads the panels that name it, and logs what it finds for the offices to pass ([bug 586](bugs/586.md)). `voter trust` gives up on absent witnesses in the same way.

**Joining and retiring** change the roster, and so fall under that rule. A retired office's panel is never released, so it cannot return with fewer records while those witnesses last.

**Backup and restore.** The witnesses' disks are mostly the voters'. So a backup holds what they said, and after a restore each office must pass that until its next cutoff.
A running office notices at its check-in that its witnesses hold less than they confirmed, and reports again.

## What is weaker

- **The office may stand in for a reading that is not complete,** if its process has passed a complete one, and so is not on old disks. Only a snapshot of its memory defeats that, so [a pause ends that standing](an-office-catches-up.md#a-pause-counts-as-a-start).
  With two needed, two must still answer, though they need not have caught up. The hole is then such a snapshot, one witness gone back, and the other absent. A witness that is resumed from memory leaves the same hole, since it does not know that it must catch up.
  The first version was strict, and the simulation of overlapping runs showed its cost: with one voter away, the restart of another left every office without a cutoff, and so there was no interim result.
  With one needed, none need answer, or one absent office would hold up the cutoffs of all others in a cluster of three.
- **A change to the roster that most voters lose** takes its panel out of the readings, until the office has checked in and reported again. That is a loss of most voters, which the run log does not survive either.
- **An office whose roster says 0,** because it is cut off or on an old disk, acknowledges without witnesses until it hears otherwise.
- **A write that was never acknowledged** may be held by one witness. If a rollback loses it, that is stated as a loss too.

## Options that were dropped

| Option | Why not |
|---|---|
| Report to all three | Half as many bytes again, for no more safety. A late witness costs each office one wait of 100 ms instead |
| No writes until the first reading is complete | Step 2 makes it needless, and one absent witness and two restarts would stop an office |
| Keep only the highest position when catching up | After a snapshot of memory, a forked history can overtake the lost one, and would hide it |
| Fold the registers into the log's positions at a backup or a change | The leader cannot tell whether one position descends from another. After a restore it would have replaced the evidence of a loss |
| Each office reads its witnesses at its cutoff | Two more connections for each office in each night |
| Rewrite the register at each commit | Two syncs instead of one, and 25 KB at 600 offices |

## Datagrams

Over TLS a report is three packets and two records: 280 bytes, of which 35 are content. A lone write cost a quarter of what it had, but the day's bytes **doubled**, which was not the guess.
Most offices write too seldom for two writes to share a report, and now each told two nodes where it had told one.

So a report now goes by UDP once a call has agreed a key and all that seldom changes. It is then the session's number, the rise of the sequence number and the encrypted hash, with a tag of 8 bytes.
The receipt is a bare tag. With headers that is 82 bytes. What a report follows is covered by the tag but not sent, so a witness that holds something else cannot open it, and asks for a call.
The sequence number is the nonce, and each end takes only rising ones. Any change of the roster ends the session, and so does the end of the office's certificate. A limit of six hours in its place let an expired office go on writing for that long. A datagram that gets no answer is repeated as a call, and after two of those the office makes only calls for ten minutes.

[The working day](working-day.md) has what was tried after that, with later figures.

## Cost of the first version

Twelve processes with three voters, at round trips of 40 ms, under Poisson arrivals of 600-byte records. Bytes are the kernel's count, with headers. The day is extrapolated to 600 uneven offices.
The machine was busy, with a load average of 30 to 140 on 32 cores, and each figure is from one run. Those of 0.5.0 are earlier ones of the same script, with its default of 24 offices.

| | 0.5.0 | Calls | Datagrams | Must |
|---|---|---|---|---|
| Bytes for a lone write | 2,282 to 2,788 | 560 to 592 | **182 to 246** | 200 |
| A day of 30 million single writes | 6.0 to 6.3 GB | 12.7 GB | **4.6 GB** | 4.5 GB |
| The same in batches of 100 | | 0.23 GB | 0.09 GB | |
| Slowest 1% at 1,040 writes a second, none refused | 739 ms | 106 ms | 107 ms | 150 ms |
| The same at other offices, while the leader is killed, paused or cut off | 2.6 to 3.0 s | 91 to 102 ms | 104 to 148 ms | 500 ms |
| Single writes a second at one office | 200 | | 2,900 | 2,000 |

The day misses its must, and so did a lone write, at 214 bytes in both runs. Its datagrams are 182 bytes; the higher figures probably include the check of the office's address, which an office that writes makes every 30 s.
A write waits for the report under way and then for its own, so the goal of 55 ms would take several reports in flight.

At 4,000 writes a second, one office with a heap of 512 MB reached its limit of open writes. The clients then opened ever more connections, which showed [bug 505](bugs/505.md). With that fixed, a colder office was overrun at 3,000, and [ran out of heap](bugs/506.md).
