# The choices that the starting design made

These were made before any code existed. Every figure here comes from a byte model that generates
token sets, follows a sample of the postings and charges ideal code lengths. It leaves out
verification, results and transport, for which the design allowed 10 to 20 bytes a record.

## The problem

The budget is 10% of a 600-byte record: 60 bytes. Such a record has about 68 distinct tokens, so at
0.8 its prefix has 14, and about 4 bytes a token must pay for everything. Only about 3 of those
tokens are unique to the record. The rival, to compress everything and ship it to one site, costs
8% to 28% under xz on real land files.

## Which protocol

Bytes a record, for filtering alone: a first run, 50 million records, 1,000 offices.

| Protocol | regional | sparse-ids | national | dense | zipf |
|---|---|---|---|---|---|
| Plain postings, candidates not counted | 140 | 137 | 140 | 185 | 151 |
| Census, headers and sketches | 48 | 54 | 51 | 74 | 90 |
| **The same, with home-blind order and push (chosen)** | **31** | **33** | **50** | **49** | **90** |
| With token-pair signatures, best setting tried | 38 | 50 | 57 | 64 | 51 |
| The chosen one on a later night, for each new record | 44 | 44 | 67 | 66 | 112 |

Plain postings take 23% before any verification, and leave 700 to 1,800 candidates a record, each
of which costs a shipped record. So owners must refute candidates themselves, and offices must send
only the bits that this takes. Token-pair signatures lost on every land profile. They won on `zipf`,
with 0.2 candidates a record against 450, but land records are the job.

The plain protocol was built first all the same, as the measure for the rest: see
[first-version.md](first-version.md).

## The other choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who talks to whom | Offices talk only to a few owners. | All to all: at 1,000 nodes the TLS handshakes alone cost 0.8 to 2.3 MB a node, of a budget of 1.5 to 3 MB. |
| The shape of a step | An owner asks every office and waits for every answer. An answer is a pure function of a frozen snapshot, so asking again is safe. | Offices that push lists: an owner cannot tell a lost list from an empty one. |
| The threshold | An exact fraction p/q, and integers throughout. | Floating point: a well-known C++ join loses the pair of sizes 31 and 32 that share 28 tokens. |
| Length and positional filters | One bound at the first common token, `(q+p) * distance(tails) <= slack(x) + slack(y)`, which any lower bound on the distance can use. | PPJoin's running overlap count: it needs all of a pair's common prefix tokens on one machine, and those belong to different owners. |
| The token order | Sampled frequency classes, under a digest that every message carries. Any shared total order is exact. | Exact counts: they cost more bytes and buy no pair. |
| Duplicate clusters | A block of members that the reader expands. | Listing pairs: 50,000 near-copies are 1.25 billion pairs, over the whole budget at 3 bytes each. |
| An owner's state | A cache that any node can rebuild. | Replicating it: it can be recomputed, and copies cost bytes every night. |
| An office's records | Synced to a store and a mirror in the office. | Replicas in other offices: that ships all the data over the thin links. |
| Publication | Files synced on a majority of voters, a balanced ledger, then one Raft entry that swaps a pointer. | Owners that publish their own parts: a reader could mix two runs. |

## Commits

Plain postings are `e11b3d2`, and the chosen protocol `9a75026`. The byte model is not in the repository, and none of the other rejected options was committed.
