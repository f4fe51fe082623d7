# Rehearsing the whole registry

**The question for separate machines:** do 600 offices and 2.4 billion records give an exact first run within a night, and then each night in minutes, also when machines fail? One machine cannot hold their terabyte.

The earlier runs on many machines were driven by hand. Now `scripts/registry` has each step, and `scripts/rehearse-registry` takes the same steps on one machine.

## 600 offices and 12 million records

Seed 8803, eight hubs with heaps of 2 GB, one cell, on a machine with a load of 100 to 160. Each row is one run, and its time includes the command's start.

| | Seconds | Between sites | In all |
|---|---|---|---|
| First run | 97 | 2.38% | 5.35% |
| A calm night | 14 | 0.075% | 0.117% |
| Drifting words, 1.75 times the writes, and single writes meanwhile | 35 | 0.145% | 0.218% |
| A voting hub destroyed; for a minute, the leader dead and six offices cut off | 75, so 12 after their return | 0.241% | 0.313% |

The first run and the last passed `audit` at its largest sample, and `verify --planted`. Both equalled the oracle. The full stand-in, of 1,000 processes and 50 million records, has not been rehearsed.

## What it showed

- [The audit](audit.md#rows-of-bits) cost more CPU than the run. At its largest sample it also sends 1.5 MB to each office.
- With two of five voters away, 30% of the offices have no quorum of witnesses, and give no cutoff. The leader kept asking, which took 10 of that night's 19 MB. That cost follows the offices and not the records.
- 1,040 single writes a second swamped the one machine: their median took 22 s, and 12,088 of 20,859 failed at first. The suspect is a TLS handshake for each write, in 600 processes without the optimising compiler. That was not shown.
- The plan had one cell, and its head was not struck. So cuts across sites, slices and a promotion have not met 600 offices.

## Sizing, by arithmetic

An office takes about 400 bytes of disk a record here, and its index of words up to 60 more. So 50 machines would each hold 19 to 22 GB.
A hub with an eighth of the rows needs 9 GB for its cell and as much for a neighbour's copy, and a leader 5 GB more while it publishes.
