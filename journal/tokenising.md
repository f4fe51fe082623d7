# Tokenising

## Problem

A first run tokenises every record at least once: 50 million in the stand-in, mostly in JVMs that have only the C1 compiler.
The aim was 3 µs a record with C2. The rules need Unicode normalisation, which is slow, but 98% of `regional` records are pure ASCII.
A separate ASCII tokeniser would state the rules twice, and a difference between the two would lose pairs unseen.

## Choice

One scanner. It reads ASCII through a table that is filled by running the full folding on each ASCII character, so ASCII values skip
normalisation and the rules still stand once. Tokens are ranges of one UTF-8 buffer, and a q-gram is a range within its word.
The tests hold it to a regular expression on random text, for both tokenisers.

A token set is an immutable copy, not a view of the reused buffers. That costs four small array copies a record, and lets callers hold two sets at once.

## Numbers

100,000 `regional` records (71 distinct tokens each), one thread, best of 20 rounds, two runs each on a shared machine. In µs a record:

| Hash | C2 | C1 only |
|---|---|---|
| **komihash 5.0** | 4.0, 4.1 | 9.8, 10.4 |
| XXH3 | 4.1, 4.2 | 9.1, 9.1 |

**The aim was missed.** Reading the JSON alone, to count value bytes, takes 1.3 µs (C1: 3.2). The guess that the hash was the cost was wrong:
FarmHash, wyhash and rapidhash were no faster in single, noisy runs. XXH3 would save about a tenth under C1 only, which is about 1.5 s for each
pass over the stand-in on 32 cores, so the hash stayed. It was changed to XXH3 [later](fast-without-the-optimiser.md), when every second counted.

Not built: scanning the stored JSON bytes directly. It could save up to that 1.3 µs, but it means a second, hand-written JSON reader.

## A slow record

NFKD sorts each run of combining marks in quadratic time. One record of 130,000 marks in the wrong order took 15 s to tokenise, and would have
held up every run that read it. Records with over 255 marks in a row were then refused, until [folding](canonical-values.md) came to sort over at most 30.

## Commits

komihash is in `a808b1f`, and `5f33a0e` changed it to XXH3. The other hashes, and a separate ASCII tokeniser, were never committed.
