# Leads on heaps and message sizes

- `ReplaceResults` past a control message's limit is real: see [bug 234](bugs/234.md).
- `CredentialCalls.Share` could pass the same limit: see [bug 229](bugs/229.md).
- An export of 55,000 gone pairs took 7.5 s in all. It is silent until the offices have answered for every record, so millions over a thin link would be silent for minutes; that was not tried. Its heap was unbounded: see [bug 434](bugs/434.md).
- A filtered `/v1/pairs` is silent while it goes through pairs that do not pass. One pair with a score of 100% in a cluster of 300,000, with 22 billion pairs, took 411 s on a loaded machine. `nearjoin pairs` waited and gave it, and since [bug 2651](bugs/2651.md) waits for as long as the scan moves. CSV has nothing to send meanwhile, so a proxy needs a longer timeout, which docs/reference/api.md says.
- An invitation that waited in a paused signer's socket did replace a later token. It is part of [bug 243](bugs/243.md).
- The token census, the log's dictionaries and half-open uploads were real: see bugs [263](bugs/263.md), [261](bugs/261.md) and [262](bugs/262.md).
- An owner's whole token sets are bounded in bytes since [bug 150](bugs/150.md). Those on their way are bounded in tokens since [bug 299](bugs/299.md), and in text since [bug 377](bugs/377.md). Questions about crowded records had no shared budget either: see [bug 376](bugs/376.md).
- A leader now counts a page's versions before it reads them. That has no test of its own: at 8 bytes each, it would take a cluster of 16 million to fill the smallest heap.
- Millions of pairs with long ids are slow, and no stall was seen. With four offices and random hexadecimal ids of 240 bytes, 240,000 lone pairs took 512 s on a machine with a load of over 100 on 32 cores: 119 s for the ids, 65 s to read them, and 300 s to publish. All three code ids bit by bit. With 2.5 million pairs and a leader of 4 GB, the ids took 30 minutes, and the run was stopped after 44 while the leader read them. No node had exited. Offices that kept answering were named as silent meanwhile; each answer now counts as news (`PeerCallsTest`).
- A posting owner that is short of heap did exit: see [bug 378](bugs/378.md).
- Four kills of a posting owner while one task computes still fail that run ([bug 235](bugs/235.md)). A node that is killed, by an operator or by the kernel for its memory, leaves no trace of which it was, so any rule that spares the first lets a task that is too large end offices until the deadline. The last complete run stays readable, and the next run starts a new count. Owners now count their largest parts, but not all, so the rule stays, and docs/limits.md states it.
- Records that are one word of 200,000 letters ended no node, under either protocol, with offices and an owner of 128 MB and a voter of 256 MB. We tried 1,000 lone pairs, and 50 clusters of 60. The clusters took 110 s under signatures on a loaded machine, 80 of them to code the blocks' words.
- `Cells.moves` starting again with each leader, and `CellAccount.hasState` moving a cell too early, were real: see [bug 215](bugs/215.md).
- Runs under postings on small heaps were slow, and no stall was seen. The two that had not ended could not be repeated exactly, so we tried their kind on a loaded machine:
  - With 80 MB, 6,000 records in blocks completed in 6 and 15 s, at 30 and 800 words. At 1,500 to 5,000 words the run failed with `OVER_LIMIT` after one to three minutes in `sketches`, since the task is tried three times. The owner computed throughout.
  - With 128 MB, the `clusters` profile completed with 200,000 records, and failed in the same way with 400,000. With a million, on a build without the fix of [bug 401](bugs/401.md), the voter ran out of heap. That one was not repeated.
  - One cluster of 500,000 spent over a minute in `names`, where the owner groups its members, and completed. One of 300,000 had not ended after seven minutes at a load of 180, and was stopped without a look at its owner.
- Pairs of few offices, many downloads and a small follower were real: see bugs [431](bugs/431.md), [434](bugs/434.md) and [442](bugs/442.md).
- Followers with 80 MB beside a leader with 1 GB did not exit in compaction. With one, every night completed. With two, the night that compacts failed and named the heap that they need, and so did the next.
- A night with many new members that also rewrites a large old cluster did end the leader: see [bug 2653](bugs/2653.md).
