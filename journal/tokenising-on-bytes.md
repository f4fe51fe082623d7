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
