# Tokenising on bytes

## Problem

Tokenising and signing were to take half of 0.5.0's time, against a roofline of about 1.5 µs a record. **That must is missed.**

## Design

`ValueScanner` still defines a token. `RecordScanner` walks a flat record's bytes, gathers plain ASCII values, and finds their words with bit masks, in plain Java, since most offices of a local cluster have no vectors.
Other short values are scanned once and remembered, and so are a rule's conditions. From the first nested member on, Jackson reads the record. `RecordScannerTest` holds the two readings to each other.

## Numbers

`SigningBenchmark`, one thread, µs a record, on a machine with a load of 100 or more. The first five rows are from interleaved rounds in one JVM, before a last fix that gained 0.7 µs on `national` and 1.7 on `tabular`.
The others are from separate runs, at other loads and with the cache below. The coded batches had equal checksums in every case.

| Records | 0.5.0 | New |
|---|---|---|
| `tabular` | 10.6 | 8.6 |
| `national` | 7.6 | 8.0 |
| `tabular`, C1 alone | 18.4 | 13.5 |
| `national`, C1 alone | 14.7 | 13.0 |
| `national` in Cyrillic letters | 26.4 | 18.4 |
| `tabular` in Cyrillic letters | 34.2 | 18.0 |
| `qgram:3` on two fields | 3.1 | 1.4 |

So tables take about two thirds of the time, and prose gains next to nothing. Of 7.3 µs for `national`, walking the JSON is 0.5, finding and respelling words 2.7, hashing and removing repeats 2.3, and signing 1.8.
The guess was that wrong branches set the time. On crowded cores, code without them seems to cost as much in instructions.

## Tried

| Idea | Result |
|---|---|
| A cache of 2,048 or 8,192 words, which gives the hash and removes repeats | No gain that could be told from noise. It is in `d8ae4298`, and `d1c21103` removed it |
| Removing repeats of short words before hashing | None. Never committed |
| A fused prototype for the default settings, with no token set | 5.9 µs for `national` where this design took 7.3, and 4.9 with vectors. So it would also miss the must here |
| No branch on whether a token is listed or movable, or on the runs of its shape | `national` 6.99 to 6.86 µs and `tabular` 6.48 to 6.42, where 0.5.0 took 9.08 and 11.48: medians of interleaved rounds, at a load of 100. It is in `f15c391cc`, and the next commit removed it |
| Also hashing words by length class, and listing their edges in eights | Worse: 7.30 and 7.11. Likewise. Neither was timed on idle cores |
| A cache of whole sentences | Not built. It would gain mostly on the generator's templates |

## Batches and the store

The encoder now bounds what a look-alike can save before it merges two signatures. That takes a fifth off, 3.6 to 3.0 µs for `national`, with the same bytes. Decoding is unchanged.
Reading the store is mostly zstd, at 0.8 to 1.8 µs a record, and is unchanged too, but for the census, which reads parts side by side.

## What is left

One more run of each, side by side on a busy machine, gave 5.28 µs against 0.5.0's 8.92 for `tabular`, and 5.46 against 7.19 for `national`, with equal checksums. The new build ran under a profiler, and had 25 rounds against 8.
The profile is flat. The dearest methods are removing repeats at 8%, finding a value's end at 6%, and classifying bytes and sorting ranks at 5% each. `national` would have to lose a third, so no local change meets the must, and none was made.

## Two later changes

| Change | Why | By itself, as a share of the time without it |
|---|---|---|
| `0b69d5e2`: a tokeniser lends its buffers to the signer | Each record's text and three arrays were copied, and dropped at once | Signing: 0.89 to 0.97. That is near the noise, but all six runs gained |
| `ebc4644e`: the encoder hashes all triples, then reads their slots, then their rows | A branch on each read kept the waits for memory from overlapping | Encoding: 0.70 to 0.84, with the same bytes |

The first also spares `BatchWriter` a list for each record and a shared queue of signers. The benchmark does not run that code, so that gain is unmeasured.

## Benchmark: signing

    java -Drounds=30 -cp 'target/test-classes:target/program/*:target/program/lab/*' nearjoin.join.signatures.plan.SigningBenchmark TABULAR

Figures are one thread's µs of CPU for each of 50,000 records, with seed 9410. The machine was a virtual AMD EPYC of 32 cores, at a load of 70 to 160. *New* has the signing code of `6af10645`.
0.5.0 has no such class, so it ran a copy that calls `tokenise` in place of `lend`. All builds' batches had equal checksums.

Three processes each, in turn, and the best round of each:

| Tokenise and sign | Rounds | 0.5.0 | New | Ratio of medians |
|---|---|---|---|---|
| `tabular` | 8 | 9.89, 8.40, 9.77 | 5.21, 5.37, 5.79 | **0.55** |
| | 30 | 9.08, 11.05, 11.34 | 6.58, 6.02, 6.78 | **0.60** |
| `national` | 8 | 7.25, 7.37, 7.94 | 5.94, 7.28, 5.78 | **0.81** |
| | 30 | 6.43, 9.20, 9.14 | 5.87, 6.47, 7.53 | **0.71** |

One build differed from itself by up to 43%, which hid what each change gains. So a throwaway driver loaded four builds into one JVM, and took their rounds in turn. These are medians of 15 rounds, in three such JVMs:

| | 0.5.0 | New | Without `0b69d5e2` | Without `ebc4644e` | New to 0.5.0 |
|---|---|---|---|---|---|
| Tokenise and sign `tabular` | 12.27, 10.37, 10.59 | 7.34, 6.36, 6.69 | 7.57, 6.86, 7.52 | 7.52, 6.06, 6.55 | **0.60 to 0.63** |
| Tokenise and sign `national` | 8.93, 7.32, 6.72 | 6.84, 6.27, 5.49 | 7.65, 6.70, 6.11 | 6.97, 5.74, 5.44 | **0.77 to 0.86** |
| Encode `tabular` | 4.31, 3.73, 2.76 | 2.84, 2.33, 1.73 | 2.72, 2.35, 1.69 | 4.04, 2.95, 2.06 | 0.62 to 0.66 |
| Encode `national` | 3.68, 2.98, 3.15 | 2.62, 1.91, 2.13 | 2.68, 2.21, 2.27 | 3.44, 2.72, 2.89 | 0.64 to 0.71 |

Each change touches only one of the two steps, so its column for the other shows the noise: up to 16%.
**The must of a half and the goal of 0.29 are both missed,** for the reason [above](#what-is-left). Nothing was timed on an idle machine.
