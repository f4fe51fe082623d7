# Fast without the optimising compiler

## The problem

The stand-in's first run took 391 s and over two hours of CPU, against a target of about 200 s. Most of its offices run with C1 alone.
An earlier profile of one office had looked flat. This time `perf` sampled whole clusters, with the JVMs' symbol maps: `storm`, 50,000 records an
office, 64 MB heaps, links of 10 Mbit/s, on ten cores of a shared machine.

| Of 416 s of CPU in 109 lean offices | Seconds |
|---|---|
| The interpreter, C1 and the collector | 91 |
| Tokenising, with its JSON | 45 |
| Waiting for profiles to come from memory | 40 |
| Hosts' pair loop, where C1 calls `Long.bitCount` | 39 |
| Hashing, where C1 calls `Math.multiplyHigh` | 22 |
| Looking tokens up in the order | 18 |
| Sorting ranks and postings | 13 |
| Making a tail's sketch, in every round | 9 |

## What was done

- A profile holds the record's sketch and only the prefix's buckets: 40 bytes instead of 80. A tail's sketch is the record's, less the buckets before it.
- `PostingCursor` reads from 64 profiles before it uses any, so that the waits overlap.
- A token's place takes one 64-bit product. Its hash is XXH3. The order's table has one array, and only the tiers that reach the prefix are sorted.
- Lean nodes inline `bitCount` and `multiplyHigh`, and compile loops sooner.

Tokenising and ranking a record under C1 went from 14.2 µs to about 10. Under C2 it is 5.3.

A replica of three tenths of the stand-in has the same load on each core and each owner's link: 300 offices, 15 million records, 4 owners, ten cores.
With these changes, the owners' new pair loop and the identifiers' stems, it took 173 s, twice. The lean offices used 850 s of CPU, or 58 µs a record,
against 77 in the profile above. Its first 80 s are bound by CPU, and the rest as much by the owners' links. It understates the leader's work, and has 4 shards where the stand-in has 13.

## Tried, and left out

| Idea | Result |
|---|---|
| C1 inlines up to 100 bytes everywhere, and compiles in the foreground | 12% less CPU in lean offices, but 17 MB more memory in each |
| Lean nodes at `nice` 15, so that owners never wait for a core | 173 s with and without |
| Tokenising when a record is written | Not built. It would save about 20 s, for 18 GB of hashes or more that no page cache would hold |
| C2 for a few methods | Not built. Every other method would first run with profiling, and C2 took 7.6 s in each owner, where a lean office uses 3 s in all |
| More shards, for more links | Not built. Each adds about 4 MB to a night, which has 124 MB to spend |

## Wrong guesses

- We expected any loop of independent reads to overlap its waits. Under C1 a `ByteBuffer` read is a call, and too few fit the processor's window.
  In nanoseconds a read, from the first-level cache and from 64 MB: `getLong` 14 and 108, a view handle on the buffer 4 and 54, one on an array 1 and 21.
- We expected less CPU in offices to mean less in all. On 32 quiet cores, with 150 offices and 7.5 million records, the old build took 69, 62 and 62 s and
  the new one 61, 57 and 60 s, alternately. Both used 20 to 22 minutes of CPU: the busiest owner went from about 50 s to 70 or more, now that its rounds ran on 32 threads.
  In the replica an owner with ten cores needed 89 s for four times the postings. So an owner in a large local cluster gets eight cores. That cure was not timed by itself.
- `Snapshot.diedAfter` was thought slow. It takes 8 ms for 12,500 deaths.

## Single writes during a run

Three offices of 4 million records, with 2 GB heaps, on ten cores of a shared machine; one run each. `bench --probe` starts a write every 20 ms without waiting
for the last, so a stall counts for every write that it delays.

| Collector | Cores that each node uses | Median, ms | The slowest 1% |
|---|---|---|---|
| Serial, a local cluster's default | All ten | 3.1 | 49 |
| G1, aiming at pauses of 10 ms | All ten | 3.3 | 42 |
| ZGC | All ten | 4.6 | 476 |
| G1, the same | Three | 2.6 | 112 |
| G1, the same, with all files in memory | Three | 1.9 | 15 |

**The target of 20 ms was missed on a disk.** We had blamed busy cores, but cores of its own did not help a node, and taking the disk away did. So writes wait for their sync:
behind the run's working files, or behind other users of that one disk, which these runs cannot tell apart. Under the serial collector, pauses of over 20 ms also filled 1.8% of the run.

Lower priority for computing threads was not built: on Linux a new thread
inherits it, and without privileges cannot give it back, so it would spread to the threads that serve writes.

## Commits

The code before these changes is `a1c73b6`; they are `de8363b`, `dda1e7f`, `b6fe0e2` and `5f33a0e`. Wider inlining, `nice` and ZGC were never committed.
Compiling in the foreground came back by itself in `0a7806f`.
