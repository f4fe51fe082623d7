# The oracle

## Problem

It must be right, independent of the cluster's filters, and fast, because a slow oracle would be a weak rival. It must hold 50 million records in
about 30 GB, and check a result of 2.4 billion pairs.

## Design

- **List by list, not record by record.** The usual probe of an index gathers each record's candidates in a set. Here each token's list is joined
  alone, and a pair is reported only by the list of its first common token. No set of candidates or pairs exists, and lists need no locks.
- **A 128-bit parity bitmap** of each record refutes nearly every pair in two population counts, on arrays that lie together in memory.
- **Only cross-office pairs are wanted.** Tokens of one office get no list, a list skips its own office's run, and tokens are ordered by their records
  outside the leading office. A majority vote estimates that in eight bytes a token.
- **Crowds.** In a cluster of 50,000 copies, every pair passes the bitmap, in a dozen lists. There the 128 most used tokens become exact bits, and
  members are grouped by the earlier tokens that they hold, so a later list dismisses whole groups at once.
- **A 128-bit digest** stands for a token. Keeping the text would add gigabytes. 64 bits would collide about once in a thousand such corpora.

## Measurements

Six cores of a machine that was busy with other work, so CPU time is given. It leaves out generating the records.

| Records | Heap | Reading and indexing | Join | Pairs |
|---|---|---|---|---|
| 5 million `regional`, 100 offices | 5 GB (also runs in 3.1) | 107 s | 12 s | 62,507 |
| 15 million `storm`, 1,000 offices | 9 GB | 310 s | 185 s | 2,440,217,206 |

The guess was that the join would dominate. Reading does, by nine to one, unless there is a storm. The first dictionary had a small cache for each thread,
and took a shard's lock for every miss: 29% of all samples. Counting each batch in a table of its own, and merging it in shard order, took reading
from 136 s to 107 s.

GroupJoin, of Mann, Augsten and Bouros, finds the same 329 pairs in 20,000 `regional` records when each record is taken as its own office.

## Naming wrong pairs

Sorting billions of pairs to compare them is out of the question. Both sides are tallied in 2,048 buckets of the pair's hash. Only if those differ are
both read again, keeping about a million pairs of the buckets that differ.

The cluster's side is its real CSV stream. Parsing costs 1.3 microseconds a pair, so it is spread over the cores. The cluster's own checksum
would be instant, but it never expands a block, and so would not test the expansion. It is an option, and the report says when it was used.

## Two hashes that became one

When the tokeniser took XXH3, the oracle's second hash was XXH3 already. Its digests shrank to 64 bits, and its tables clustered: 296 s instead of 63 for the
stand-in. The benchmark then reported us 2.7 times as fast as the alternative, which was too good to leave unexplained. The second hash now has a seed of its own.

## Commits

The dictionary with a cache for each thread is `e4efdec`, and `2a207bd` replaced it. The two hashes were one from `5f33a0e` until `e6e67a2`. A probe record by record was never committed.

## Long records

On the `mixed` profile the join of a million records took 177 s, against 0.06 s on `national`. Records of 400 tokens may differ in 90, which a bitmap of 128 bits cannot show.
So every pair under a shared passage's token looked close, and the list was taken for a crowd of true copies. Two changes, made together, brought it to 2.2 s.
A list is a crowd only if sampled pairs are close by an exact merge. And a list whose merges come to outnumber its records gets bitmaps of 1,024 bits.
