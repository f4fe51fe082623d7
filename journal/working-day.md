# The working day

**Problem.** With [witnesses](witnesses.md) and their datagrams, a lone write cost 214 bytes, against a must of 200. A day of single writes cost 4.5 to 4.6 GB, against 4.5.

**Roofline.** Two witnesses take four packets, whose IP and UDP headers are 112 bytes. The hash and a tag each way make 160. A lone write takes 47 to 51 ms at round trips of 40.
Among 600 uneven offices only about a quarter of the writes can share a report. So the headers alone are 2.5 GB a day, and the goals of 2 GB and 55 ms exclude each other.

## What was kept

| Change | Gain by itself |
|---|---|
| Tags of 8 bytes under AES-CCM, in place of 12 under GCM | 16 bytes a write |
| The rise of the sequence number, in place of the number | 2 to 6 bytes |
| A steady writer has its address checked every 5 minutes, not every 30 s | 800 bytes a check: 32 for the lone write, and by arithmetic 0.4 GB a day |

GCM was also wrong here. A process that is resumed from a snapshot of its memory repeats a nonce, which gives away GCM's key for tags. Under CCM it shows only how two hashes differ.

The check of the address keeps a replaced process from writing on. Now a check-in ends the office's sessions at the witnesses that it reaches. The old process must then call, and after a call the check is due within 30 s as before. A copy that gains the address later [checks in again](bugs/731.md).
What is weaker: a copy of a running machine's memory does not check in. If it takes over the address and never writes, the original goes on for 5 minutes, and those writes become a stated loss. A write after 30 idle seconds still waits for the check.

## What was dropped

Both are in the commit "Try several reports in flight, and a chain through two witnesses".
In the chain, the second witness's report is masked with the first one's receipt. So the first can pass it on only by answering, and the second's receipt proves both. That is 148 bytes.

Twelve processes, round trips of 40 ms, three runs each. The three variants and two more clusters ran at once on 32 cores, which was too much: the times at the peak rate only rank them.

| | One in flight (kept) | Four in flight | Chain |
|---|---|---|---|
| Bytes a write, at each office's real rate | 162 to 173 | 166 to 178 | 145 to 167 |
| Median and slowest 1% there, in ms | 48 and 84 to 87 | 48 and 56 to 63 | 70 and 131 to 133 |
| Slowest 1% at 1,040 a second, in ms | 122, 242, 447 | 103, 244, 207 | 161, 315, 626 |
| A day, extrapolated | 3.8 to 4.1 GB | 5.2 to 5.5 GB | 2.4 to 2.8 GB |

Four in flight come near the goal for time, and miss the must for bytes. The chain comes near the goal for bytes, and misses the must for time.
Its last packet also comes from a node that the office has not asked, so a stateful firewall would drop it, and a failure does not show which witness to avoid.

In those runs, 25 lone writes just after an overloaded warm-up cost 213 to 427 bytes each with the kept design. Late datagrams probably had it fall back on calls. With the usual warm-up they cost 164.

## Open

One office took 2,900 of 3,000 offered writes a second in two of those runs. In the third it fell to 1,900 and refused many. An offer of 10,000 had not drained when the runs were stopped.
A write took about 1 ms of CPU, which was not profiled.

## Benchmark: a working day

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

Twelve offices took single writes of 600 bytes, at round trips of 40 ms *(busy)*. The day is extrapolated to 30 million writes at 600 uneven offices. [The journal](working-day.md) has the worse runs, on an overloaded machine.

| | Measured | Must | Goal |
|---|---|---|---|
| Bytes between nodes for a lone write | 164 | 200 | 150, **missed** |
| A day of single writes | 3.8 to 4.1 GB | 4.5 GB | 2 GB, **missed** |
| A day through `sync --every 30m`, estimated | 0.035 GB | 0.07 GB | 0.03 GB, **missed** |
| Slowest 1% at 1,040 writes a second, none refused | 147 ms | 150 ms | 55 ms, **missed** |
| Single writes a second at one office | 2,900 | 2,000 | 10,000, **missed** |

The 48 passes of `sync` cost 20 KB for each of six small offices. They came 33 s apart, so the estimate adds two cold connections for each of the 16 with changes.

    ./nearjoin bench --records 400000 --offices 12 --days 1 --seed 7101 --link 10mbit/20ms --working-day single --write-rate 100

In three runs, its 5,000 single writes moved 575 to 593 KB, and the night 131 to 133 KB. The sum, 707 to 726 KB, is **nearly twice the 375 KB of shipping the changes compressed**. So write in batches, as `load` and `sync` do.
`--working-day` also takes `batches` and `sync`. Its day lasts minutes, so it holds few of the voters' heartbeats.

Projected to 2.4 billion records and 30 million changes a day, 24 hours with their night move about 0.76 GB if the offices write through `sync`. That is 0.05% of the data.
By single writes they would take 4.5 to 4.8 GB. Shipping the changes compressed would take 2.2 GB.
