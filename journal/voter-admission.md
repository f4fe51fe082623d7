# A starting voter acts as if it held the best log that it could have held

## The problem

Raft assumes that a voter's disk forgets nothing. On an empty or rolled-back disk it may vote twice in a term, or help a lagging voter to win and
so undo a publication. `VoterFaultsTest.anOldDiskAndALaggingVoterDoNotMakeAQuorum` builds that case. A copied folder cannot be told from a current
one, so every start must be treated so; yet a new cluster, and a restart of everything, must come up without an operator.

## Options

| Option | Why not, or why |
|---|---|
| An id on the disk, and a blank disk as a new member | Misses the copied folder. |
| Remove the voter and add it again at each start | Needs a quorum, so a restart of everything hangs. |
| Stay mute until caught up with a leader | The same. |
| **A floor** | Chosen. Mute until it knows a term and a log position at least as high as any it can have vouched for; then Raft's own rules, applied to the floor. It filters messages, and changes nothing inside Ratis. |

The floor comes from an entry that a leader commits without this voter, or from the highest standing among all other voters. `Admission` has the argument.

Votes wait for the floor, not for the result files. A leader that lacks a file copies it before it uses it, so waiting would cost availability and buy
nothing. Readiness does wait for the files, since it tells an operator that the next disk may be replaced.

The price: with one of three voters dead, restarting a second stops the cluster until the third returns or an operator says `voter trust`.

## What went wrong

- **A silent refusal stranded a voter.** Its floor took in its own term from a failed candidacy, which lay above the live leader's. It refused that leader
  with an error, so the leader never learnt of the term. The fault simulation found it in one of its first 100 seeds. The refusal now carries the term, and the leader steps down.
- **Naming damage was not enough.** A log that Ratis could not open left the voter down until an operator came (two of those seeds). With a floor, an empty disk is
  safe, so the log is now set aside. If most voters have done that, they wait for an operator: a fault common to all must not found a new cluster.
- **Trust first meant "no floor".** Two trusted empty disks could then have outvoted the intact one. Trust now only stops the wait for absent voters.
- Ratis ignores votes from empty logs, so one intact disk of three could never lead. Above a floor such votes are sound, and the link removes the field that Ratis tests.
- **A new voter could not be elected by logs that lacked it.** Raft allows that vote and Ratis does not, so `Ballots` casts it by raising the floor's term.
  After a lost disk a later floor covers that vote, provided that the best log names the candidate. The first version missed that this needs the candidate's entry into the group to be committed.
  Until then it asks on another route, and only logs that name it may back it.
- **That vote was not stored, and should have been.** The argument took a list of voters without the old list beside it as proof that the change was committed. But a new Ratis leader
  logs such a list at once. Waiting to hear from every voter of the roster also closed the gap, and stuck within 35 seeds: a newcomer that was never told of its seat does not answer.
  So the vote now goes to a small file. For two lost disks of five, the floor [skips terms](bugs/7.md).
- **A floor that only an unelectable voter reached.** If the entry that adds or removes a voter survives on that voter alone, its log is the best, and Ratis never lets it stand.
  This was known for the newcomer, by reasoning, and thought to need a lost disk. A power cut is enough, since a leader sends entries before it has synced them.
  `ReplacementStoriesTest` left the cluster without a leader in both cases. The floor now passes over such a voter: a majority of the group with it always leaves an intact disk besides.
- **One round was not a snapshot.** A leader could commit with a forgotten acknowledgement after one voter had answered, and lose the entry or the lead before it answered itself.
  The floor now takes two rounds: the leaders of the first, and the disks of the second. Found by reasoning, while proving the rule above.

## A voter that is leaving

Two limits rested on reasoning: no fault to the leader during a removal, and no power cut while an only voter hands its seat on. `RemovalTest` builds both, and both were real.
They had two causes. Until the removal is committed, an election needs a majority of the old group, and so may need the leaving voter.

- Ratis shuts down when it stands for election on a list that leaves it out. Reopened, the voter had no floor until the dead leader answered.
- If only the leaving voter held the newest entries, it refused everyone, and could not stand itself. We had expected this only with two voters. Four stuck too, with no disk lost.

| Option | Why not, or why |
|---|---|
| Carry the floor over a reopening | The log's end cannot be read once Ratis has closed it, and a reopening may follow a failed disk. |
| **Pause its elections while its list leaves it out** | Chosen for the first cause. It is a call that Ratis offers. |
| Send the leaving voter only what the others hold | Plainly safe, but the link would need every voter's progress, and Ratis misreads the answer to a shortened append. |
| Let it ignore its log from the removal on | Still stuck if the entry before the removal came in the same append. |
| **Let it ask only for the last list that seats it, and what it has applied** | Chosen for the second. A removal always starts from an even number, so the others' majorities meet without it. `OwnSeat` has the argument. |

Asking only for what it has applied is unsafe: that may lie before the newcomer's entry, and a candidate with the list of three would win on two votes. `RaftLinkTest` has that case.

"A removal always starts from an even number" was at first untrue. A half-done replacement could be ended with two other voters' names, and the log then went from a, b, c to a, c, d in one change.
Ratis is not safe there either: a leader that is elected during a change drops the old list at once. Now whoever stays is added first, and `RatisServer` refuses a change of more than one voter.

## When the log goes back all the same

A single voter on an old disk, or a lost majority, is beyond any floor. Losing the newest runs is then unavoidable, but reading the join's code showed worse: it files
its work under the run's number, and a number handed out twice could meet work on other records. So each office syncs the number, identity and position of its last cutoff.
It gives the same position to the same run, and refuses another run whose number is not higher; that run fails, and the log skips ahead. It costs one small synced file an office a run.

## Commits

The losing options of both tables were never committed. The first floor, where trust meant none, is `6ce36aa`. The unstored vote is in `1bc3a50`, and waiting for every voter of the roster in `3c98731`;
`36cab9e` replaced both. The leaving voter's two faults last stand in `b4a0284`, and the change of two voters at once in `ee4bbe9`.
