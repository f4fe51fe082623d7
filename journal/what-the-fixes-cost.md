# What the fixes since 0.4.0 cost

    ./nearjoin bench --profile regional --records 1000000 --offices 20 --seed 9201 --days 1 --no-baselines --probe --check own-checksum

Times are of 6286800 and 46bdc8f in turn, three runs each, on an idle machine of 32 cores. Every run equalled the oracle.

| | 0.4.0 | With the fixes |
|---|---|---|
| Loading, seconds | 11.1, 7.6, 8.0 | 10.4, 10.9, 10.9 |
| First run, seconds | 14.8, 12.7, 12.9 | 13.1, 12.7, 13.4 |
| A night, seconds | 1.2, 1.1, 1.0 | 1.0, 1.1, 0.9 |
| A single write during the first run: median, ms | 7.0, 5.9, 5.8 | 17.9, 18.9, 20.9 |
| Its slowest 1%, ms | 45, 31, 25 | 65, 75, 82 |

Bytes are all packets between nodes, the day's writes included, without `--probe`. Each is one run of 6286800 or 3ee25f2, on a busy machine. `storm` had 5 million records.

| | 0.4.0 | With the fixes |
|---|---|---|
| `regional`, first run | 1.80% | 1.92% |
| `regional`, a night | 0.036% | 0.051% |
| `storm`, first run | 1.96% | 1.99% |
| `storm`, a night | 0.029% | 0.035% |

The likely cause of most of the rise is that each write request [lodges its position](lodging-positions.md#cost). The fixes were not measured one by one.
