# An audit that works at any size

**The problem.** The oracle needs all records in one heap, about 620 bytes each. At 120 million records nothing could check a run, and auditors of real data never have the records in one place.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What goes to every office? | The sampled records' text, about 110 bytes each under zstd. Their tokens as 64-bit hashes, 570 bytes. A dictionary of 40-bit hashes, and each record as places in it | The dictionary: about 150 bytes a record, and no text leaves its office. 32 bits would give a wrong score to about one near pair in 20 million, and one sample of a storm has millions |
| How does an office compare? | A merge for each pair of records: a thousand merges a record. An index from token to probes: common tokens are in hundreds of probes. The same, with a row of ones and zeros for each common token | Rows, which the processor adds eight or sixteen at a time. It still computes every overlap, so there is no filter whose argument could be wrong |
| What comes back? | Every partner. A count and a checksum for each probe | Counts and checksums, with names up to four. With a storm, 1,000 probes had 2.7 million partners, which at ten bytes each would have been 7% of that data. The audit moved 0.73% |
| Which published pairs are scored again? | Uniform among pairs. One pair of a uniform record | By record: a storm holds over 99.9% of the pairs |
| Who drives it? | The client. A voter | A voter, so that the client needs no route to 600 offices and no right to read their records |

Only the chosen designs were built; the other figures are arithmetic.

## What it cannot do

Only about 2% of ordinary records have a partner, so a uniform sample of 1,000 sees about 20 of them. Saying "under 0.3% of the records are wrong" alone would flatter the run:
a join that lost one pair in ten would pass one audit in eight. The report therefore gives both bounds. Drawing from the result would not help, since a record that lost its only pair is not in it.

For generated records, the check of planted pairs closes that gap. It covers nearly every pair outside the storm, with one bit a record.

## Rows of bits

With 10,000 probes, a row of `int`s took 40 KB, and a rehearsal of the whole registry showed that one audit of it would need 60 CPU hours. Rows are now bits, which a carry-save adder sums 64 to a word.
Every overlap is still computed. Microseconds of CPU for each `national` record, without tokenising, in the last of three rounds on a busy machine:

| | `int`s | Bits |
|---|---|---|
| With the optimising compiler | 85 | 24 |
| Without | 325 | 37 |
