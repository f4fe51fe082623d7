# An office's fixed bytes

A small office's night cost more than shipping its changes. The must was 3.5 KB for a cold night, and the goal 2 KB.

## Method

`bench --records 10000 --offices 10 --day-kinds ordinary,ordinary,no-change --no-baselines --head-link 100mbit`, and the same with 40,000 and 40, on seeds 1 to 3. Every run was exact.
An office's cost is the difference of the two outside counts, divided by 30. The first guess divided one count by 40, which charged the offices with the voters' own 16 KB: 2.45 KB where the slope is 2.11.
With changes, the nodes' own count of signatures, crowds, verification, ids and findings is taken off. The packet headers of those calls stay in, so the figure moves with the night's candidates.
The machine's load was 65 to 155. An answer that takes over 40 ms costs one more ack.

| KB an office | No change | With changes, beyond their own bytes |
|---|---|---|
| 0.5.0 | 2.02, 2.07, 2.00 | 3.69, 3.86, 3.83, 3.72, 3.62, 3.47 |
| With witnesses, before this work (seed 1) | 2.11 | 3.79, 3.99 |
| After | 1.74, 1.73, 1.68 | 3.46, **3.56**, 3.40, 3.39, 3.11, 3.18 |

A quiet office meets the goal. One with changes meets the must on five nights of six, with a mean of 3.35 KB, and misses the goal.

## What a trace of the packets showed

A resumed connection cost about 900 bytes. A call costs 242 before its content: three packets and two TLS records. A quiet office has one connection and two calls, and one with changes has two and four.

| Change | Gain for an office, by itself |
|---|---|
| A binary cutoff | 300 to 320 bytes |
| A binary byte count | 130 to 150 |
| `TCP_QUICKACK` cleared on the listener | 52 for each connection. The client's hello got a bare ack in 83 of 83 connections, and now in none. Clearing it on the accepted socket came too late |

The binary form keeps the routes, and is told from JSON by its first byte. It waits for cluster version 3. A machine that has gone back to 0.5.0 refuses it and is asked again in JSON, so that it is still told to upgrade.

Not built:
- A preset dictionary. It would remove the names, but each message holds up to six random numbers of 19 digits.
- No byte count for a quiet office, 270 bytes. Its reading holds the bytes between runs, and the call starts its retention.
- A small batch inside the statement, relayed by the leader. That saves the owner's connection and call, about 1.1 KB, and is the only large step left. But batches would have a second path, through the leader's link and heap.

## The list of absent offices

The byte count named every absent office to every present one. With 550 of 5,000 away that is, by arithmetic, 6.6 KB for each office in the binary form.
A node's share depends only on the peers that it heard from. So above 25 names the leader first asks for those, and names only the absent ones among them. `TrafficCountTest` gets the same count both ways with 500 away.

## Benchmark: connections

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

`LinkBenchmark`, in the test classes, ran in a network namespace with an MTU of 1500 *(busy)*.

| | |
|---|---|
| A small call on an open connection | 263 bytes |
| A cold connection with one call | 1,160 bytes, or 1,959 after a restart |
| Headers and TLS on bulk traffic | About 6% |
| A call gets through after a partition of 15 to 60 s heals | In 0.5 to 2.8 s |
| 1,000 peers send 100 KB each to a link of 100 Mbit/s that the kernel shapes | 8.7 s, with no packet dropped |
| 600 peers answer with 16 KB each to such a link of 10 Mbit/s | 8.5 s, with no packet dropped, or 14 without a rate cap |

An office's fixed cost is the growth of a cold night's outside count from 10 to 40 offices, with 1,000 records an office, one owner and seeds 1 to 3 *(busy)*. The must is 3.5 KB, and the goal 2 KB.

| An office | KB a night |
|---|---|
| With no change | 1.68 to 1.74 |
| With changes, beyond their own bytes | 3.11 to 3.56: **one night of six missed the must** |
