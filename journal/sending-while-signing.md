# Sending while signing

## Problem

[On slow links](one-wave.md#in-turn-with-050), a first run took as long as 0.5.0's, where the must is 0.7. The largest office signed for 13 s, and only then used its link, for about 16. Verification took 10 to 12 s more.

## Early pages

An office states its chain's hash when it has signed everything, and an owner used to fetch nothing before that. A preparation may fail, so what it has made so far proves nothing.

Now an owner asks for the growing chain by a route of its own (`88a6cde1`). It holds the pages apart, and takes them once the stated chain is shown to go through them. [The protocol](../docs/internals/protocol.md#early-pages) has the argument.
Any failure only ends the head start, so an office of 0.5.0 needs no change. The owner waits a tick before it asks, which spares small offices the message. Nights do not use it.

The first version had these gaps:

| Gap | Change |
|---|---|
| An owner's restart swept the held pages away, so their bytes moved twice | They name their office, and are found again (`268f3e16`) |
| They then also survived a failure, and took room on a disk that might be full | A failure drops them (`af3fde7e`). Without that, its test fails |
| Small batches stay in an office's memory, and could be served after an erasure if another preparation was waiting | The erasure clears them (`b08e9478`). This was found by reading, and has no test |

`SimulationTest` passed with 30 plain seeds from 11400, and the default number of each other kind. Its offices are so small that they may state before the owner asks.
So 24 plain seeds from 11500, and some of each other kind, ran on a throwaway build that asks at once. All passed. They took early pages 228 times, and found them void 3 times.

## Rounds of questions

- A round took a record's whole size from its budget, though the office keeps only the answer. A large office so needed many rounds, each of three round trips. A check now counts as 12 tokens and an eighth of the record's (`93cf64e8`).
- An office read a round's records on one thread. It now uses up to four, if its heap has 128 MB for each (`de00b6ce`).

## What each gains

    ./nearjoin bench --profile tabular --records 1500000 --offices 3 --seed 11401 --days 0 --link 10mbit/40ms --head-link 100mbit --no-baselines --check own-checksum

The builds ran in turn, on 8 shared cores of a machine whose load fell from 90 to 35. Each is `6af10645` with `268f3e16`, less one change. All runs equalled the oracle, and moved 19.6 to 19.8 MB.

| Seconds | The phase `signatures` | `verify` | The run |
|---|---|---|---|
| With all three | 19.3, 18.4, 17.6 | 6.9, 3.5, 4.7 | 41.9, 36.0, 39.2 |
| Without early pages | 21.3, 29.9, 31.0 | 6.0, 5.3, 7.2 | 47.9, 47.9, 52.7 |
| Without larger rounds | 24.0, 22.4, 18.0 | 7.1, 6.7, 5.3 | 47.6, 43.2, 31.8 |
| Without the threads, run only twice | 21.0, 20.3 | 7.4, 5.9 | 42.5, 38.0 |

**Early pages gain about 9 s of 48,** by the medians. The eight runs that had them took 18 to 24 s for their signatures, and the three without took 21 to 31. The gain cannot exceed the time of signing, so expect less on idle cores.

**The gains of the two changes to questions are not shown.** The first two rows have the same code for `verify`, and their 3.5 to 7.2 s span nearly all the others. That needs an idle machine, and larger offices.

## In turn with 0.5.0

This repeats [the benchmark on slow links](one-wave.md#benchmark-on-slow-links): 5 million records in 12 offices, seed 9811, three runs each on an idle AMD EPYC of 32 cores. The new build's second run had a contended host.

| | 0.5.0 | `6af10645` |
|---|---|---|
| First run, s | 57.2, not kept, 52.2 | 39.3, 49.9, 38.0 |
| A night, s | 6.0, 7.3, 6.2 | 5.9, 6.7, 6.0 |
| Its CPU, s | 40, 43, 43 | 31, 33, 30 |
| Its bytes, KB | 1,091, 1,092, 1,093 | 1,109, 1,118, 1,112 |

The nights were exact. Signatures took 21 s, where they had taken 30, and verification 7.5 s, where it had taken 10 to 12.

**We kept too little of the output.** The first runs' times are sums of their phases, and their totals, CPU and bytes are lost. The sums give about 0.7, which is too near the must to call it met.
A repeat on `5819a7a8` with another seed did not finish.
