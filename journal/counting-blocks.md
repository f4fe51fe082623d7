# Counting a block's pairs

## Problem

A run reports its exact number of pairs, and a checksum that the oracle can match. In `storm`, two blocks of 50,000 members mean about two
billion pairs. Expanding them at 10 to 25 million a second would hold up publication for minutes, on every voter, every night.

Figures are from `ResultsBenchmark` with four processors, on a machine that was busy throughout, up to four times oversubscribed. They are
upper bounds, and differences under a third are noise. Its drifting block draws up to 7 lacking and 7 added tokens for each member
independently, so few members are alike.

## The checksum has to factor

The first proposal hashed each pair, `mix(mix(a + b) + score)`. That must visit every pair, even among exact copies. The sum of
`h(a) * h(b) * g(score)` instead adds all pairs between two groups as one product of two sums. It is weaker against an adversary, but it is
there to catch our own mistakes; files and updates are covered by SHA-256.

## Options for the count

| Option | Cost | Verdict |
|---|---|---|
| Merge two sorted lists of differences for each pair | One record against 500,000 takes 0.09 s with its sort, so hours for all | Kept for one record's partners, which then need no index |
| Inverted lists alone | In a chain every member lacks the whole pivot: 70 visits a pair | Not built |
| Inclusion and exclusion over subsets of shared differences | Linear in members, exponential in what two relatives share | Built later: see below. It needs the next option as a fallback |
| **128 commonest differences as bits, the rest as lists; twins compared once** | Quadratic in distinct members | Chosen: one kernel also serves expansion, connectivity, and new and gone pairs |

Offices would keep twins apart, up to a thousand classes for one exact copy. So the count ignores offices, and subtracts each office's own
pairs with the same code.

| Two blocks of | Pairs | File | First count | A night (+1%, -0.25%): leader / voter | Gone pairs counted |
|---|---|---|---|---|---|
| 50,000 | 2.1 billion | 1.1 MB | 3.5 to 3.9 s | 0.7 to 1.0 s / 0.5 to 0.7 s | 0.3 to 0.4 s |
| 500,000 (one run) | 209 billion | 11.2 MB | 240 s | 14 s / 1.9 s | 5.5 s |

The larger case ran in a heap of 1.5 GB. On real `storm` records, a million on eight node processes, publication took about 2 s of a 30 s run.
Other shapes, on two processors: 20,000 blocks of 12 took 3.1 s; a loose block of 20,000, 1.0 s; a chain of 20,000 in one block, 1.5 s.

Ten times the members cost over sixty times the first count.

## Inclusion and exclusion after all

The fear was the exponent: relatives that share 20 differences have a million subsets in common. Two rules remove it.

- A group is split by difference only if its parts hold fewer pairs than it does. By induction, no group costs more comparisons than its own pairs.
- A difference that over an eighth of a group has is not split by. It becomes a bit of the members' *shape*, and two shapes cost one product. A family's
  shared slips thus multiply the shapes by the number of families, not by two for each slip. Each part decides this anew.

The corrections are signed, so a worker's share can have no pairs of a score and still a checksum for it. The first version skipped those, and the duel
with the old kernel (`SubsetJoinTest`) caught it at once, though every count was right.

| Two blocks of, on four cores | The leader's first run: before | After | A night: before | After |
|---|---|---|---|---|
| 50,000 | 2.7 s | 1.6 s | 0.56 s | 0.56 s |
| 50,000, with the C1 compiler alone | 7.6 s | 1.5 s | 0.77 s | 0.74 s |
| 500,000 | 240 s, on a busier day | 9.1 to 10.2 s | 14 s, likewise | 7.0 s |
| 50,000 with `-Ddrift=11`, `14`, `25` | | 3.3, 3.3, 2.7 s | | 1.1, 1.4, 1.1 s |

"Before" is `e06bc5b`, and "after" `cb2fa02`. The times include compiling the delta and a cold JVM. With heavy drift two members share about a difference, nothing is gained, and the old kernel runs.

A night already counted only pairs with a new or dead member. What it still pays is a few passes over all members: renumbering their tokens, and sorting
them into twins for the lost, the gained and the gone pairs. Counting only the differences that a changed member has made no measurable gain there.

## What did not help

- Splitting the inner loop in two, so that half vectorises (063ddf3): 4.0 to 4.3 s before, 3.7 to 4.0 s after, alternated three times. Kept,
  but it is far less than hoped. What remains is adding each pair into the slot of its overlap, about 2 ns.
- Eight interleaved sets of slots, and one masked pass for each overlap: 1.2 to 2.6 ns against 1.6 to 2.3 in a throw-away loop. The order
  changed between repeats, so neither was built.

## Who counts

Each member's number of partners is stored with the block. That gives the pairs of each office and each cluster for nothing, and a night can
correct it. Sending those numbers costs a byte or two a member, far more than the rest of a night's update (12 KB at 50,000). So they travel only
when counting takes 100 million comparisons or more: a first run's voter then needs 0.2 s instead of 3.7.

Connectivity is not kept up night by night, since a death can split a group. It is found again from the member with most partners, and only
members that are still unconnected list theirs.
