# What the fixes since 0.4.0 cost

    ./nearjoin bench --profile regional --records 1000000 --offices 20 --seed 9201 --days 1 --no-baselines --probe --check own-checksum

Times are of 6286800 and 7a9cd33 in turn, three runs each, on an idle machine of 32 cores. Every run equalled the oracle.

| | 0.4.0 | With the fixes |
|---|---|---|
| Loading, seconds | 10.8, 7.6, 7.5 | 11.8, 11.5, 10.6 |
| First run, seconds | 14.1, 13.3, 12.7 | 13.7, 13.0, 13.1 |
| A night, seconds | 1.2, 1.0, 1.0 | 1.1, 1.1, 1.0 |
| A single write during the first run: median, ms | 7.5, 6.3, 6.4 | 16.9, 23.0, 16.2 |
| Its slowest 1%, ms | 75, 25, 29 | 83, 122, 54 |

Bytes are all packets between nodes, the day's writes included, without `--probe`. Each is one run of 6286800 or 7a9cd33, on a busy machine. `storm` had 5 million records.

| | 0.4.0 | With the fixes |
|---|---|---|
| `regional`, first run | 1.80% | 2.00% |
| `regional`, a night | 0.036% | 0.047% |
| `storm`, first run | 1.96% | 2.15% |
| `storm`, a night | 0.029% | 0.033% |

The likely cause of most of the rise is that each write request [lodges its position](lodging-positions.md#cost). The fixes were not measured one by one.

## The fixes of bugs 2001 and later

    ./nearjoin bench --profile tabular --records 3000000 --offices 12 --seed 9104 --days 1 --no-baselines --probe

The builds took three turns on an idle machine with 32 cores. Every run agreed with the oracle. `47998993` has the first fixes of every area, but not the later ones.

| | `47f78b78` | `47998993` |
|---|---|---|
| First run, seconds | 25.1, 19.0, 20.2 | 21.7, 23.0, 21.8 |
| Its CPU at all nodes, seconds | 299, 247, 257 | 276, 291, 282 |
| Its bytes, of the data | 1.86%, 1.87%, 1.87% | 1.87%, 1.86%, 1.86% |
| Of those, the run log's KB | 30, 29, 24 | 51, 51, 48 |
| A night, seconds | 2.5, 2.3, 2.3 | 2.4, 2.4, 2.3 |
| Its bytes | 0.031% each | 0.031% each |
| A single write during the first run: median, ms | 11.9, 11.3, 11.1 | 11.2, 12.6, 12.2 |

Only the run log's bytes clearly rose. The likely cause is that each reading of a run's report now asks a quorum.

The same command compared the next fixes. These are the ranges of three turns.

| | `10a90de1` | `f954e362` |
|---|---|---|
| The whole benchmark, seconds | 63 to 77 | 61 to 66 |
| A night, seconds | 2.1 to 2.2 | 2.3 |
| Its KB | 551 to 559 | 554 to 563 |
| Of those, the run log's | 7 to 8 | 11 to 12 |
| A single write during the night: median, ms | 8.1 to 10.9 | 11.1 to 14.9 |

We don't know why the write was slower.

[The benchmarks](../docs/benchmarks.md#the-cost-of-the-fixes) compare the release with `47f78b78`.
