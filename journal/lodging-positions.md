# Lodging positions between runs

This is the design of release 0.5.0. It now serves only until every node is upgraded, and refuses where it gave up waiting; see [Witnesses](witnesses.md).

## The problem

The run log learnt an office's position only at a cutoff. If a virtual machine was restored with both copies of its store, a day's
acknowledged writes vanished, and the next run was complete. All of a day's traffic counts toward a night's bytes.

## Options

Only the last two were built.

- **A datagram.** About 90 bytes, but it needs keys of its own, another firewall rule, and retries.
- **A file on one voter.** Saves the log entry, but a check would then need every voter.
- **A budget of lodgements a day.** Bounds the cost, and stretches the window just where a clerk writes all day.
- **A mark "writing beyond P" at the start of each burst.** One call a burst, but blind to a snapshot from within the burst.
- **One call 45 s after a write, gathered by the voter for 10 s (release 0.4.0).** 373 bytes a burst with packet headers, but a minute's writes could vanish ([bug 22](bugs/22.md)).
- **One call before each acknowledgement, with a bounded wait (chosen).** A request waits once, however many lines it has. An office has one call under way and a voter one entry, and what
  arrives meanwhile shares the next. A voter that is silent for a second is not given up, but the next is asked too. After 3 s the write is acknowledged, and none waits until a voter has answered.

A lodgement names the logged position that it follows, and every voter checks that as it applies the entry. Otherwise an office that came back rolled back,
and took writes while it was cut off, could overwrite the evidence with a higher number.

## Why an office that is cut off has no fix

Take two histories. In one, an office is copied, is cut off, takes a write, and is put back to the copy. In the other, it is copied, cut off and put back, and no write came.
Afterwards every disk and memory of the cluster is the same in both, so no node can act differently. The only ways out are to refuse the write, which breaks the promise that
an office works while cut off, or a witness outside the cluster: the client, which holds the answer's `sequence`. The same holds while the voters have no leader, since a minority's note may be lost with it.

## Cost

Thirteen processes with three voters on one machine, over loopback, under a load average of about 50 on 32 cores. One run each, so the times are rough; they include [the mark's sync](bugs/26.md).
Bytes are all that crossed the nodes' ports, with packet headers.

| Case | Median and slowest 1%, 0.4.0 | Now | Bytes a write, 0.4.0 | Now |
|---|---|---|---|---|
| One writer | 5.9 and 12 ms | 20 and 35 ms | 8 | 2,419 |
| 16 writers at one office | 22 and 51 ms | 50 and 93 ms | 2 | 398 |
| One writer at each of ten offices, 256 writes a second in all | 16 and 38 ms | 33 and 80 ms | 2 | 1,226 |
| `load` of 200,000 records | 13.5 s in all | 19.2 s, with other tests running beside it | 0.004 | 0.25 |

Over real links, add a round trip from the office to a voter, and up to two among the voters.
At a cut, one write waited 3.0 s and the next 5 to 14 ms. A second after the link was back, writes waited for the voters again. A paused follower cost one write 1.1 s, and a paused leader 3.0 s.

By arithmetic, 30 million records a day against 1.4 TB come to 8 MB if they are loaded. As single writes they are at least 347 a second, so that the third row applies: 37 GB, or 2.6%.
If no two ever shared an entry, it would be 73 GB, or 5.2%. Neither 600 offices nor five voters were measured. Each 256 entries also cost every voter a snapshot.
