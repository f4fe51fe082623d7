# The bytes of duplicates

**Problem.** Taiwan's 1.29 million sales, dealt by row to 10 offices, hold 1.4 million pairs. A first run moved 15.06% of the data, and `xz` of everything takes 12.87%. Signatures were a fifth of that.
The rest was paid for each duplicate: in crowds, verification, findings, ids, tokens and the voters' copies.

## Floors

414,000 records are in a pair. 573,000 pairs are listed, and 53,000 records lie in 2,003 blocks.

| Stream | Was, MB | Floor, MB | How the floor was estimated | Is, MB |
|---|---|---|---|---|
| Signatures | 7.8 | About that | At its ranks' entropy already, for this resolution and margin | 7.8 |
| Crowds and verification | 13.2 | 8 to 9 | 4.3 for longer signatures; 2 to say what each check drops; 8 bytes for each set of records that agree; 17 bits a name | 10.6 |
| Findings | 2.2 | 0.9 | Which records, 2.8 bits each; 10 bits a pair with its score | 1.1 |
| Ids | 1.9 | 0.9 | 2.1 bytes an id, the best that a model reached | 1.0 |
| Tokens | 1.8 | 0.5 | 8 bytes a member, and one pivot a block | 0.6 |
| Result copies | 10.5 | 4 | Findings, ids and tokens again, for two voters | 4.0 |

These are estimates for this design, not bounds for any protocol. With 5% of headers they add up to about 9%, so half of `xz`, 6.4%, needs another design: signatures, ids and result copies alone are 5%.

## What each change gained

Whole runs by the outside count, one each, all exact. Each row adds to those above it, and its gain is that of the streams that it touches.

| Change | Gain alone | Then, of the data |
|---|---|---|
| Result copies under context mixing, with pairs as a walk through each cluster | 10.48 to 4.36 MB | 12.61% |
| Findings as the same walk | 2.17 to 1.62 MB | |
| One digest for records that agree, confirmed by the others; questions and names modelled | 10.1 to 6.4 MB of verification, by the messages alone | 11.56% |
| Ids under context mixing | 1.98 to 1.03 MB | |
| Members without their pivot | 1.83 to 1.24 MB at equal blocks; on 200 clusters 1.99 to 0.80, and in their night 46 to 12 KB | 10.84% |
| Joining a wave's longer signatures at once | 0.6 MB | 10.63% |
| Crowd limits of 1, 1, 2, 20 for short records | 0.8 MB, with the findings and blocks that it moves | |
| Up to 800,000 clustered pairs on a page of findings | 1.60 to 1.08 MB | 10.13% |

### One voter's copy

| Part | zstd columns | Now | What did it |
|---|---|---|---|
| Sequence numbers | 161 KB | 143 KB | They were near their entropy |
| Pairs and scores | 1,942 | 711 | A record is named once, near a recent one or among those not yet met. A further pair is a bit. Sizes are paid once a record |
| Ids | 2,404 | 874 | Each byte is guessed from the id before and from a partner's; a check digit follows from the first change |
| Blocks | 718 | 463 | Which tokens vary is learnt for each block, and a new token is coded against the one that it replaces |

`national` has lone pairs with serial ids, and gains less: 93 to 69 KB.

**The price is CPU.** A step of the mixer took 100 to 160 ns on a busy machine, mostly in cache misses, and Taiwan's copy has 50 million steps. The three codes of a copy are therefore written side by side, and read in two stages.
Passing over the other contexts where the first is all but certain gave no time that could be measured under that load. A table of 1 MB instead of 4 cost 4% on Taiwan and 9% on the clusters.
Learning rates of half and twice as much changed under 1%.

### Confirming digests

The first idea was one sum of digests for all pairs of two offices, which saves both digests. It was dropped on paper. If one office has X and Y, and the other Y and X, two wrong pairs cancel, so each needs a salt,
and that costs bits and a batch that waits for every office. Letting the owner hold one digest keeps each batch within one message. It leaves 325,000 digests of 767,000, and adds a round, so it is used from 100 records an office.

A denial is only about one digest, while several pairs may share the question. Giving it to all of them would refute pairs that match. It goes to those whose other end has that digest.

Mixing gained little on the questions, an estimated 0.3 MB: which 3 of a record's first dozen tokens are dropped is mostly entropy.

### Pivots

Sending a pivot as short hashes would cost as much as its text, 11 bits a token. Power sums cost 2 bytes for each difference allowed. Two tokens with one 16-bit element mislead the office without its knowing, so the answer has a digest for each block,
and the leader asks again from the first that fails. Only three members are fetched whole, where it was up to 15.

### Generated records

First runs of 1 million records on 20 offices, and of the 140,000 of `clusters`, with seed 77 but for the clusters' 9125. The figures are all streams but signatures, from one run before and one after.

| Profile | Before, KB | After, KB | Its night, before | After |
|---|---|---|---|---|
| `national` | 1,078 | 890 | 29 | 26 |
| `mixed` | 2,948 | 2,495 | 69 | 68 |
| `tabular` | 1,097 | 1,058, with a smaller office as owner, so more travelled | 29 | 29 |
| `storm` | 3,590 | 2,405 | 87 | 58 |
| `clusters` | 5,129 | 2,792 | 74 | 36 |

## What failed, or was left

| Tried | Outcome |
|---|---|
| Crowd limits 1, 2, 3, 32 | 28.2 MB for 28.5, with 40% more candidates |
| 1, 2, 2, 6 and 1, 1, 1, 20 | 30.0 and 27.8 MB, where 1, 1, 2, 20 took 27.2 |
| 1, 1, 2, 20 for all records | `national`, of 68 tokens, 0.19 bytes a record worse; `tabular`, of 83, 0.04. So it is for records of which step 2 shows three quarters. That bound rests on these three kinds |
| The same for joins of any size | A fault test failed: two offices that are never up together need one more turn for each further step. Small joins keep the old limits, as a round costs them more than it saves. With 6,000 such pairs, a run took five turns and every interim result was whole (`ManyCandidatesTest`) |
| 5 fine bits in the last step, not 7 | 0.24 bytes a record less in crowds, 0.09 more in verification. Left |
| Long pages of findings for all pairs | They keep the leader waiting, about 7 s on Taiwan. They gave 0.97 MB. Lone pairs gain little, so they keep short pages |
| Passing one office's sums on to the other | On paper 42 bytes a `national` pair for 45. Not built |

A pause between two rounds of questions looked like the end of a wave. A step was then joined in parts, crowds seemed smaller, and 635,000 candidates became 732,000 or more. It showed up when digests began to be confirmed. The trials of limits above still had it.

## Notices

Step 1 went on to where a typical record's step 0 would end. Among the 110,000 or so new records of a night that left 8 candidates, so it was too long. Bytes a new record, by the messages alone, where an ordinary one takes 12.1:

| Step 1 reaches | 15 words | 30 | 58 |
|---|---|---|---|
| As far as before | 17.1 | 18.2 | 19.2 |
| 85% of that | 14.8 | 15.8 | 21.7 |
| 70% | 13.1 | 14.9 | 26.7 |
| **A quarter of the prefix and one token less** | 13.9 | 15.4 | 19.3 |

A record with 58 more words may differ in about 28 tokens, so it must show more of its own. With several cells, its greater reach also sends it both ways more often.

## Benchmark: duplicates and real files

But for Taiwan dealt by row, these figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin bench --profile clusters --records 140000 --offices 20 --seed 9125 --day-kinds one-more,no-change --baseline-sample 20000
    ./nearjoin bench FOLDER --no-baselines

| | Pairs | Moved | The alternative | Must | Goal |
|---|---|---|---|---|---|
| 200 clusters of 500 among 40,000 others: first run | 22,604,185 | 4.33% | 5.5%, estimated | 10% | 6% |
| One more member for each cluster | | 664 bytes a member | 18 bytes a member | 1 KB | **200 bytes: missed** |
| Taiwan's sales, in 22 counties | 0 | 3.02% | 10.60% | Under xz | Half of xz |
| The same rows, dealt in turn to 10 offices | 1,405,703 | 12.01% | 12.87% | Under xz | **Half of xz: missed** |

Of a new member's 664 bytes, 254 are what a night without changes moves too.
Dealt by row, Taiwan takes 24.4 bytes a record: signatures 6.0, crowds and verification 8.4, result copies 5.4, findings, ids and tokens 3.2, and TCP/IP headers 1.3. It is the median of three runs of the present release, which moved 11.95% to 12.33%.

Beyond its signatures, a duplicate should cost 60 bytes, with all copies of the result. Taiwan's take 42 for each matched record, or 12 a pair. The mostly lone pairs of `national` take **85 each: goal missed** (1 million records, seed 9158). The [digests of tokens](digests-in-results.md#what-it-costs) add 3 bytes a pair for Taiwan, and 20 for `national`.
Coding a result for the voters takes 6 microseconds of CPU a matched record for `national`, 20 for Taiwan and 35 for the clusters *(busy)*. Each voter repeats that work.

Taiwan's files are the government's register of property sales: 1,293,986 rows and 262 MB of data, converted to UTF-8. They are not in this repository. Their alternative is `xz -9` of each office's values.
The limits for crowds and the codes of results were tuned on these rows.

Other real files and independent generators, with [their sources](outside-records.md), moved these multiples of the alternative. The goal is a quarter, and **no night here meets it**.

| Records | Offices | First run | A night |
|---|---|---|---|
| Generated long deeds, 100,000 | 10 | 0.08 | **0.29** |
| Generated deeds, cadastre rows and short rows, about 1 million each | 20 | 0.18 to 0.21 | **0.34 to 0.56** |
| Generated cadastre rows, 2 million | 100 | 0.24 | **0.73** |
| New York's 81,000 sales, by borough; dealt by row | 5; 10 | 0.20; **0.44** | **1.8; 2.4** |
| Three real files of 13,000 to 21,000 rows | 5 to 8 | **0.31 to 0.33** | **6.5 to 6.6** |
| Generated deeds on four long forms, 20,000, with 1.2 million pairs | 10 | **0.80** | **5.2** |

Each of these first runs also took longer than the alternative, with all nodes on 4 to 8 cores *(busy)*.
