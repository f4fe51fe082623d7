# Witnessing the run log

## The problem

Voters that go back to old disks together look like voters after a power cut. 0.6.0 told the two apart fact by fact, with eight rules for runs, joins, revocations and upgrades.
Each rule had a gap ([2841](bugs/2841.md), [2843](bugs/2843.md), [2844](bugs/2844.md), [2845](bugs/2845.md), [2734](bugs/2734.md)), and verdicts, links and settings had no rule at all ([3001](bugs/3001.md)).
The cure is to guard the log's position, which covers every fact. It must bear a tenth of the offices away each night, a region away for twelve weeks, and the loss of all its witnesses at once.

The invariants are in `cluster/history/package-info.java`, and the steps in [the manual](../docs/internals/protocol.md#when-the-run-log-goes-back).

## Decisions

**Above Raft, and not in it.** The first proposal raised a starting voter's floor to the witnesses' position, so that nobody could be elected, and applied no entry before they held it. We read Ratis for both, and built neither.

| | In Raft | Above it (built) |
|---|---|---|
| Whom a start asks | The witnesses of the best log's end, which is not applied yet, so a second reader of entries | Those of the state |
| While too few answer | No leader, so no check-in, and every office that restarts stops filing | Clients are refused, and offices file |
| An entry that is not held | Unapplied. Ratis's close and snapshots wait for it without a limit | Applied, but no confirmed read returns it |
| What it costs | | A second entry, `NoteHeld`. Unconfirmed reads, such as `status`, may be ahead |

**Chores need no witness.** With every entry witnessed, each step of a run would cross the thin links, and no office could check in while the witnesses were away. So a list names what members or a run would repeat anyway. A new kind of entry is a change unless it is listed, which is the safe way round.
An interim result is a chore too, so that it is offered while most offices are away. Its loss goes unseen: a tester showed that on real processes ([3892](bugs/3892.md)), and the manual states it. It ends once every night is published.

**A panel of five, or half of all.** Any quorum for changes must meet any quorum for a start.

| Option | Losing the whole panel | A start needs |
|---|---|---|
| Five, three needed | Stops every change, and their replacement too | Three |
| Fifteen, five needed | The same, though it takes eleven | Eleven of fifteen |
| Five, or else half of all (built) | One round of calls to everyone, then a new panel | Three of five, and more than half of all |

With a tenth and a fifth away, 72% are present, so half is safe. Every member learns a mark at its start, so each counts from then on, and not only once it has heard of a run (3106).
A start does need three of the panel. If each leaves with a chance of a tenth in the ten minutes before a power cut, that fails 0.9% of the time, until they return or a voter is trusted. That figure is computed, and far above the real chance of leaving in so short a time.

**A lone witness is not needed.** With one office that does not vote, its absence would stop even its own retirement. It is still told and awaited while it answers. Of two, one is enough, so a start needs both.

**A running hash, and epochs.** A paused leader's uncommitted entries can take the numbers of lost ones. Counting alone then misses the loss: see the table. Hashes are kept for all unheld marks and 16 more. Older marks are judged by where their epoch ended.

**The witnesses are tried before each change.** A change that is logged and not held stops all reads, so a verdict at a cut-off head site would have closed yesterday's result. A finished run waits likewise, and later runs go on to their interim results.

**Trust begins an era.** An office may return with a lost mark twelve weeks after an admin accepted the loss. Epochs of two histories have no order, so a mark carries an era, which has. If no loss was known at the trust, a later mark states one, but stops nothing.

**Receipts stop the log only if an auditor or admin shows them.** Any caller could invent one, and those two may change the log anyway. So `sync` and clerks get none. A key in the log could sign them, and was not built.

**Two voters of three that restart** begin no epoch of Raft, which would make a leader that ran on set its log aside. They warn the others before they take a floor, and each voter then logs `NoteRestarts` before it answers.

## The model

`HistoryModel` plays the product's own `LogHistory`, `Quorum` and `MarkRegister`, with up to eight members, 500 steps a history, and Raft taken as given. It has joins, retirements and changes of voters, changes of the panel, foundings, trust, the upgrade, and a former leader's uncommitted entries.
It does not play `Witnessing`, which makes the calls, nor receipts. `LogWitnessesTest` has those on real nodes.

| Variant | Wrong, of 20,000 histories |
|---|---|
| The rule | 0, and 0 of 300,000. In 502 of those a loss went unseen because its holders had gone back too |
| No witnesses | 8,546 |
| A log from before the upgrade asks nobody | 2,175 |
| Marks have no hash | 501 |
| A change of panel skips the former one | 34 |
| A restarted witness counts at once | 20 |
| Joins and retirements count at once | 16 |
| A start asks only the panel | 3 |

A log in doubt that catches restarted witnesses up is wrong by the argument, but 170,000 histories did not show it. So zero is no proof.

## What it costs

Six offices on links of 10 Mbit/s and 40 ms, and three voting hubs, as processes with the deployed timeouts. One client gave 40 verdicts in a row. 0.6.0 and this took turns, three times each, on a machine with a load of 100 to 200 on 32 cores.

| A verdict | 0.6.0 | With witnesses |
|---|---|---|
| Median time | 46, 51 and 44 ms | 243, 280 and 269 ms |
| Slowest | 114 ms | 489 ms |
| Bytes at the offices' ports, headers included | 214, 266 and 215 | 4,768, 4,845 and 4,923 |
| All bytes, the client's too | 5,527 to 6,484 | 14,929 to 15,237 |

The estimate was one round trip and 410 bytes. We take two, and ten calls of about 460 bytes over TLS, of which a mark is 25. Datagrams, as the offices' witnesses use, would be the next step, and were not tried. Changes that come together share their rounds.
Reads call no witness. An idle leader calls the panel every ten minutes, if others could take a place on it. A publication costs one call to each member, as its notice did.

The control plane grew from 20,606 lines to 22,442, counting `cluster/log`, `history` and `coordinator`, and `server/node/voter` and `membership`. 562 of those lines serve only the upgrade. The estimate was 500 to 700 new ones.

## What failed

- A panel was filled up to two with silent members, so that a retirement leaves no panel of one. That undid an admin's trust half a second later. Now a panel only never shrinks below two.
- Members that joined since the last held mark count against the quorum of all. A restore that brings thousands could then never be held. An entry that begins an era moves nobody.
- The try before a change was skipped within a second of the last answer, to save a round trip, and reads waited for a new panel to be held. Both left a longer time in which leaving witnesses stop the reads, so we dropped them.
- A publication was logged without that try, which closed [2931](bugs/2931.md). But in `OverlapSimulationTest` a run finished after most witnesses had left, and then nothing could be read or started for two nights. That is worse than 2931, so it is open again.
- Trust kept the witnesses that answered, although they could save nothing, and so changed nothing. Now each is tried with a mark.
- A member that had just joined or left was briefly not counted against the quorum of all if it held the mark. The model found 18 wrong histories in 300,000, the first at seed 7,019, so the test now plays 10,000.
- `UpgradeCheck` took a member at cluster version 5 for a sign of loss or else for no answer. If the upgrade ended before the check, as it did when a cluster of one node started on this release, the check never passed, and the first mark waited for it (3894). Now such a member counts, unless it has a mark that the log lacks. The check had no test of its own, and the model does not play it.
- The mark was first shown to any certificate. `OutsidersTest` caught that.

## What could not be deleted

Members of 0.6.0 hold no marks, and at 5,000 offices an upgrade lasts as long as the longest absence. Deleting the notices would have left runs unguarded for those months, and stalled a leader of 0.6.0, which waits for offices to answer them.
So `RunDoubt`, `LatestRunCheck`, `AnnouncedRuns`, `PublicationNotice`, `LostUpgrade` and a short `NoticeDelivery` work below cluster version 5 only, and can go with `UpgradeCheck` in the release after next. A notice no longer holds a run for later ones to pass.
