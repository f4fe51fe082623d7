# The signature protocol between nodes

## The problem

The posting protocol sent each record's 15 prefix tokens to as many owners, in about ten rounds with every office. On records from other generators it moved as much as
compressing and shipping them, and one absent office stopped everybody. The design for one signature a record, in batches with lifetimes, was given. This entry has the
decisions that it left open between nodes. The codes and the owner's join have entries of their own.

## Who calls whom

| Option | Against it | |
|---|---|---|
| Offices push batches to owners | Every office needs a retry loop, a queue and a view of the placement. An owner cannot pace a thousand senders | Not built |
| Owners pull, and offices only answer | A small request for each batch | **Chosen** |

An office is then a function of its store and the logged cuts, plus a cache. The leader tells each owner one hash for each office, and the owner fetches until it has that
hash. An office with nothing new for a cell is not called at all, which saves its cold connection.

## Places or sequence numbers

A batch in the order of writing needs no table at the office. A sorted batch saves about log2(n/e) bits a signature: 14 bits at 50,000, of about 90. We keep the table, at 3 bytes
a record of disk.

## No epochs

The design gave each cell an epoch, to be raised when its state is lost. Every case turned out to follow from the chain's hash alone. An owner that quotes a hash which
the office no longer has gets the chain from its start. If the start has been dropped, the office makes a new chain, and the leader learns its hash with the next statement.
So nothing is logged when state is lost, and a rolled-back, emptied or foreign folder all take one path. It costs one failed round.

The first draft tied names to chains, so that a lost cell also made the result drop the office. Names now belong to a lineage that depends only on the tokeniser's
settings. A new plan or a lost owner then costs signatures again, but no verification and no result copies: the owner drops every candidate whose ends were both born by the base run.

## Rewrites that keep the tokens

| Option | Bytes | |
|---|---|---|
| A 32-bit digest of the tokens in each result record | 8 for a pair, on four hops | No: that is half of what a duplicate should cost in all |
| Renames sent for matched records only | About 4 for each, and a durable "was named" flag at the office | No |
| The name stays that of the first version with these tokens | None | **Chosen**. Review reads a record by id at the run's cutoff |

## What the leader is told of clusters

Sending a touched cluster's whole membership each night costs about a byte a member: 500 bytes for one more member of 500. Labelling edges with their run looked simpler
and was wrong: the join skips a pair whose ends are connected already, and the connection may run through a record that is born later. The owner now keeps three partitions
of its members: what doubt connects, what the base run has, and what the leader has been told. It sends one member of each part that has to merge. It takes groups for published
only if the run quotes a mark of its own log; otherwise it sends everything again.

## Deaths

All dead names go to the leader with each statement, at about 10 bits each. Sending only those in the result would need a durable flag, set before each answer about an id.
They are not replicated: a new leader asks again, and if that office is away by then, the run waits for it.

## Interim results

An interim result differs from its base by up to 23 nights. Replicating that each night would have doubled the bytes of a calm night, by arithmetic. So it stays on the
leader, and another voter copies it only for a reader.

Taking each office as of its own newest cut is simplest, but loses the pair of a corrected record whose partner is away. The delta now adds such a dead version back, with
only its pairs to offices that are behind.

## When runs overlap

Beginning each queued run at once would let a stream of requests keep the first from ever being published. A run therefore begins beside others only while those wait for an
office. Superseding a run that someone asked for by hand would make their `run` fail on a cluster that did its job, so those are published in turn, and only scheduled ones give way.

An absent office is asked again after a twentieth of its absence. A fixed 4 s would have cost 2.7 MB of packets a day for each asker, against 25 KB for an office's night.

## Found by testing

- **A former leader's assignment could overtake the present one's.** Both named the same run and base, so the fence let it pass. The owner then reported under a token that the
  leader ignored, and the run stalled until its deadline. Two of about 150 simulated seeds hit it, both after a leader was cut off and came back. A poll now names the last
  acknowledged token, and the owner refuses it if it has been overtaken.
- **The first night fetched the whole first run's findings again,** 52 KB of 360 KB at a million records. The leader polled before the owner had rebased its log. The poll now says
  from which token on findings are wanted.
- **Status lost sight of an owner** that had been idle and went back to work, since its long poll was never answered. On 600 offices that made working cells look finished.
- **An interim result once lacked pairs without saying so,** in one random schedule of a few hundred, on an overloaded machine. We could not reproduce it. Reading found three ways in which it
  could happen, and all are mended, but none has a test that failed before: an owner's list of awaited offices ran ahead of its findings; an owner went idle without asking when calls fell
  silent in mid-step; and candidates between present offices waited behind those of an absent one. A fourth guess, an owner that goes away with its list, was wrong: its test passed before the change.
- The random schedules of `OverlappingRunsTest` found no wrong pair in a complete run. Their one early failure was the test's own: it rewrote an empty record with an empty word.

## What it costs

One owner holds up to the whole registry's signatures, and its CPU is the bottleneck. The posting protocol spreads that evenly, which is why it stays as a setting.
The figures are in docs/benchmarks.md.
