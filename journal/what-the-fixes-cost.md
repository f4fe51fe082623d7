# What the fixes since 0.4.0 cost

    ./nearjoin bench --profile regional --records 1000000 --offices 20 --seed 9201 --days 1 --no-baselines --probe --check own-checksum

Times are of 6286800 and 65b19b0 in turn, three runs each, on an idle machine of 32 cores. Every run equalled the oracle.

| | 0.4.0 | With the fixes |
|---|---|---|
| Loading, seconds | 11.0, 7.3, 7.5 | 10.9, 10.0, 10.9 |
| First run, seconds | 13.4, 11.8, 12.5 | 11.9, 11.9, 12.1 |
| A night, seconds | 1.0, 0.9, 1.0 | 0.9, 1.0, 0.9 |
| A single write during the first run: median, ms | 7.4, 6.3, 5.9 | 23.4, 16.5, 22.0 |
| Its slowest 1%, ms | 92, 43, 39 | 132, 77, 92 |

Bytes are all packets between nodes, the day's writes included, without `--probe`. Each is one run of 6286800 or 65b19b0, on a busy machine. `storm` had 5 million records.

| | 0.4.0 | With the fixes |
|---|---|---|
| `regional`, first run | 1.80% | 1.97% |
| `regional`, a night | 0.036% | 0.047% |
| `storm`, first run | 1.96% | 2.16% |
| `storm`, a night | 0.029% | 0.034% |

The likely cause of most of the rise is that each write request [lodges its position](lodging-positions.md#cost). The fixes were not measured one by one.
