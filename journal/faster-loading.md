# Faster loading

## Problem

Loading cost more CPU than a first run. Each record was parsed four times, and an office stood idle while each batch waited for its witnesses.
The roofline is about 10 µs a record: one pass at each end, 2 to 4 µs of zstd, and 1 to 2 to unpack it again for the census.

## Result

`scripts/bench-load FILE -- --link 10mbit/40ms`, 970,000 records, six cores of a shared machine, one run each. The machine's load was 18 for 0.5.0 and 167 for the new code.

| File | Records a second | Client, µs | Three nodes, µs | CPU against 0.5.0 | Bytes stored |
|---|---|---|---|---|---|
| `tabular`, JSON Lines | 13,300 to 49,200 | 53.7 to 20.3 | 85.6 to 30.2 | 0.36 | 187.4 to 184.6 |
| `national`, JSON Lines | 13,600 to 50,100 | 38.7 to 18.9 | 69.8 to 28.2 | 0.43 | 155.7 to 151.9 |
| `tabular`, CSV | 8,100 to 29,500 | 83.3 to 55.4 | 98.2 to 35.7 | 0.50 | 187.4 to 184.5 |

The rate meets its must of 2.5 times. CPU meets its must of a half for JSON Lines, and is on the line for CSV. **Both goals, six times and a fifth, are missed.** At this size the JIT compilers alone take 14 µs a record.

Three alternating runs on an idle machine gave no ratio. Three loads of 1.45 million records and a `sync` ran side by side, and 0.5.0 never finished within the limit of 170 s. The new code took 50 to 56 s.

## What each change gains

These come from profiles of `tabular` on the busy machine, so trust only large differences.

| Change | Gain |
|---|---|
| `RecordCompactor` checks and copies a record, and counts its values | See below |
| Decoded UTF-8 is not searched for lone surrogates | Even a plain loop in place of the pattern took 5 µs |
| A checked line that needs no rewriting is sent as it stands | 3 µs. The file's pinned hashes show that it is the line that was checked |
| A chunk of a file is one task, not a parallel stream | 5 µs of the pool's spinning |
| zstd's level 2, on up to four cores | No CPU, and 2% fewer bytes. Compression was most of the writer thread's work |
| `sync` fetches a SQLite cell once, and marks an unchanged row in one statement | The second fetch was 16 µs for 58 columns and 3 for 8; the spared statement 1.7. Passes were not timed against 0.5.0 |
| Pipelining, and commits of up to 5 MB | Not timed apart |

## Why not the library alone

| µs a record, best of 25 rounds | `tabular` | `national` |
|---|---|---|
| Jackson parses and writes again, as before | 6.6 | 2.8 |
| Jackson only reads, with its check for repeated names | 2.7 | 1.0 |
| **`RecordCompactor`** | 1.2 | 0.5 |

The middle row is a floor for the library: it gives no stored form. The compactor leaves to Jackson all that is wrong or unusual, and `RecordCompactorTest` holds it to Jackson's bytes.
CSV stays with Commons CSV, at 4.5 µs or more for each of two passes. That is now the client's largest cost.

## Order with several batches under way

| Option | Outcome |
|---|---|
| Send side by side, in no order | Not built. What is saved would no longer be a prefix |
| Batches of 32 MB | Not built. Sixteen offices would take a gigabyte of the client's heap |
| Wait for witnesses only at the end | Not built. It weakens each acknowledgement |
| **A write names the fencing token of the one that it follows** | Built. Nothing is stored, and any refusal, as by an older node, falls back to one batch at a time |

## What failed

- Large commits changed two behaviours, which tests caught. A plain write of 5,000 lines counted as short, and was refused beside a clerk. A slow stream's lines stayed unsaved. Both kinds keep batches of 256 KB.
- Smaller hash tables for zstd gave `national` 10% to 32% more bytes.
- Less inlining and a small young generation saved the client 1.5 s of compiling, and cost it 7 s of collecting.

## Benchmark: loading

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

`scripts/bench-load FILE` loaded 1.45 million records (seed 9411) into one of three nodes. Each file had six cores, beside the other loads, and three runs. CPU includes the JVMs' compilers.

| File | Records a second | Client, µs a record | Nodes, µs a record |
|---|---|---|---|
| `regional`, JSON Lines | 65,000 to 89,000 | 14 to 17 | 23 to 31 |
| `tabular`, JSON Lines, with `-- --link 10mbit/40ms` | 57,000 to 63,000 | 19 to 21 | 28 to 33 |
| `tabular`, CSV | **32,000 to 36,000**, against a target of 50,000 | 52 to 58 | 29 to 33 |

One table of a million rows and ten columns went to one node three times in each format, in turn, with four cores *(busy)*. The workbook has about three million distinct strings, and a heap of 256 MB refuses it.

| File | Heap | Seconds | Client's CPU seconds | Client's memory |
|---|---|---|---|---|
| CSV, 163 MB | 256 MB | 29 to 36 | 30 | 360 MB |
| Parquet, 77 MB in one row group | 256 MB | 29 to 37 | 35 to 39 | 390 MB |
| Workbook, 115 MB | 640 MB | 40 to 51 | 47 to 52 | 770 MB |

### In turn with 0.5.0

`scripts/bench-load` took a million records of seed 9812 as JSON Lines, three times each. The two files ran side by side, on 16 cores each of an idle AMD EPYC. CSV was not timed.

| | 0.5.0 | `460658276` | Ratio of medians | Must; goal |
|---|---|---|---|---|
| `regional`, thousands a second | 28.4, 30.7, 27.0 | 90.0, 89.6, 92.7 | 3.2 | 2.5; **6** |
| Client's and nodes' µs a record | 116, 109, 118 | 42, 41, 40 | 0.35 | 0.5; **0.2** |
| `tabular` with `--link 10mbit/40ms`, thousands a second | 13.0, 9.3, 11.9 | 65.5, 67.7, 65.9 | 5.5 | 2.5; **6** |
| Client's and nodes' µs a record | 165, 180, 190 | 50, 49, 50 | 0.28 | 0.5; **0.2** |
