# Joining in one wave

**The problem.** In a first run of 5 million records in 12 offices, the owner joined seven times, at 2.7 times the CPU of one join. A peer counted as silent after five seconds without news, and stayed so until it answered.
An office that signs for longer is silent by that rule, so each was joined as it came. An owner also took offices for silent when their news lay unread in its own mailbox, after long work.

| Option | Verdict |
|---|---|
| Wait until a call fails | A paused office would delay everyone by the transport's patience, 30 s |
| The office answers "still signing", and is asked again | A new message, which offices of 0.5.0 lack, and bytes from every office. It does nothing for a page on a slow link |
| **Ask a few slow peers something that takes no work** | After two seconds without news, at most eight a second. One answer keeps the wave open |

The question is the planner's request for an office's capacity, which every release answers, so its bytes count under `plan`. It syncs a folder, so an office with a hung disk stays silent.
An office may be alive and stuck in another way, so probes stand in for news for only 150 s. An absent office still costs five seconds after the last sign of life from any other.
The rule that joins during a transfer of over 150 s is unchanged.

**The price.** An interim result now waits for an office that is signing, for up to those 150 s. The owner idles while the last office signs.

**Measured.** `bench --records 2000000 --offices 12 --profile tabular --seed 7001 --link 10mbit/40ms --head-link 100mbit`, once each, on four cores of an oversubscribed machine. Both equalled the oracle. The joins were not counted.

| | The owner's CPU | The phase `join` | Bytes under `plan` | All nodes' CPU | The run |
|---|---|---|---|---|---|
| Before | 62.0 s | 16.7 s | 29 KB | 186 s | 58.7 s |
| `edb54c71` | 52.9 s | 10.3 s | 57 KB | 194 s | 65.3 s |

So the owner gained, and the whole run did not. Phases that the change does not touch differed by up to 38%, so this shows neither a gain nor a loss in time. It needs 5 million records on an idle machine.

**At 5 million** ([the command](one-wave.md#benchmark-on-slow-links)), three runs in turn gave no ratio either. Each was limited to 270 s and printed only at its end, and 0.5.0 was cut off all three times, in a step that we do not know.
`8be5d4d79` took 160 s with the oracle, and 105 and 107 s without it, for the same counts and checksums. Its first runs took 75, 59 and 58 s, and 319, 211 and 212 s of the owner's CPU. The musts of 0.65 of 0.5.0's CPU and 0.7 of its time are therefore not shown.

## Benchmark: on slow links

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin bench --profile tabular --records 5000000 --offices 12 --seed 9643 --days 1 --link 10mbit/40ms --head-link 100mbit --no-baselines --check own-checksum

These are three runs of `8be5d4d79`, the first on a contended host. Bytes are the nodes' own count, without TCP/IP headers.

| | Seconds | CPU seconds, all nodes | Moved |
|---|---|---|---|
| Loading | 37, 26, 26 | | |
| First run | 75, 59, 58 | 661, 472, 468 | 68.9 to 69.1 MB: 2.34% |
| A night | 5.8, 5.0, 5.1 | 36, 29, 29 | 712 to 716 KB: 0.024% |

### In turn with 0.5.0

Three runs each with seed 9811, on an idle AMD EPYC of 32 cores. The `bench` of `460658276` drove both, through `--launcher`. The first run equalled the oracle, and the other five had its counts and checksums. The new build's second run had a contended host.

| | 0.5.0 | `460658276` | Ratio of medians | Must |
|---|---|---|---|---|
| Loading, s | 323, 308, 346 | 31, 34, 30 | 0.10 | |
| First run, s | 56.9, 59.2, 60.4 | 60.9, 60.1, 60.1 | **1.02** | 0.7 |
| Its CPU, s | 651, 650, 675 | 495, 590, 487 | **0.76** | 0.65 |
| The owner's | 388, 393, 406 | 213, 280, 214 | 0.54 | |
| Its outside count, MB | 76.6, 76.6, 76.7 | 77.6, 77.8, 77.5 | **1.013** | 1 |
| A night, s | 5.5, 5.6, 5.8 | 5.7, 6.5, 6.3 | 1.13 | |
| Its CPU, s | 38, 37, 36 | 30, 38, 32 | 0.87 | |
| Its outside count, KB | 1,088, 1,089, 1,095 | 1,108, 1,123, 1,116 | **1.025** | 1 |
| Moved while loading before each, KB, medians | 5,995; 138 | 278; 29 | | |

**One wave saves CPU and no time.** In the uncontended runs, signatures took 30 to 31 s and the join 7 to 9, where 0.5.0 took 15 and 23 to 26. Its extra waves had used cores that were idle anyway.
The largest office signs for 13 s, and by arithmetic its link needs about 16, so the two seem not to overlap. Verification takes 10 to 12 s more. [Sending while signing](sending-while-signing.md) came next.

The first run's extra bytes are result copies, 0.66 to 1.38 MB, and ids, 0.17 to 0.5 MB. Counted with their loading, the first run moves 0.94 of 0.5.0's bytes and the night 0.93.
0.5.0's loading alone outlasts the 270 s that the earlier attempt allowed.
