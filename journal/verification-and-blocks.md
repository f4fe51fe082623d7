# Verifying pairs, and gathering blocks

## The problem

In the first version, shipped records were over 90% of the bytes. Sketches leave about 1.1
candidates for each true pair, but even those would cost 4 bytes a record if shipped, of a goal of 30.

## Options

| For one pair of 70-token records | Bytes | Basis |
|---|---|---|
| Ship one record under zstd, by two hops | about 400 | Estimate |
| Both send sorted 16-bit token hashes, then a digest of the common part | about 270 | Estimate |
| **Power sums (BCH, as in PinSketch), a locator, and a digest of the rest** | **about 110** | Measured: 1.40 + 0.09 bytes a record, for 13,817 pairs in 1 million |

We chose the sums. They need Berlekamp-Massey over GF(2^16), about 80 lines. No roots are searched
for, as each home tests only its own tokens. About 1% of pairs have two tokens that collide in 16
bits, and fall back to the tokens.

We first thought that equal digests were enough for a verdict. They are not: a token that both records
have can collide with a root, and be removed from both. The judge also requires that the number
removed equals the locator's degree, which makes the lower and upper bounds meet.

## Where candidates meet

The design sent candidates to the smaller record's home. We first sent them to the leader, which merged all
shards and handed connected pairs to a judge. Blocks need one site anyway, the leader has the base
run's blocks, and pairs inside a block were dropped before anyone verified them. This cost 0.4 bytes a
record on the leader's link, which was most of [the stand-in's last 45 seconds](scale.md#the-second-attempt-210-s).

About five shards propose each match, and every proposal crossed that link twice. Since `b4a0284` owners keep their pairs, and each judge
fetches those whose lower name hashes to it. The leader gets only groups and matches. The price is that an owner which restarts before
the judges have asked must do its shard again.

## Blocks

Counting a component's edges, as designed, is quadratic in a cluster. Instead a posting stops looking
once it has ten neighbours, and only such crowded postings are grouped.

Owners do not remember groups. A night that touches a cluster names all its members again, in each of
its lists: 1.8 MB for two clusters of 50,000, whatever the size of the data. Remembering would need a
block to keep the names of dead members, so that an old group could still be found. We chose the simpler rule.

## Commits

Shipped records are the [first version](first-version.md), `3af8e66`. Sorted hashes were only estimated. Candidates that meet at the leader last stand in `1b47a4d`.
