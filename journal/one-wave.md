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

**At 5 million** ([the command](../docs/benchmarks.md#on-slow-links)), three runs in turn gave no ratio either. Each was limited to 270 s and printed only at its end, and 0.5.0 was cut off all three times, in a step that we do not know.
`8be5d4d79` took 160 s with the oracle, and 105 and 107 s without it, for the same counts and checksums. Its first runs took 75, 59 and 58 s, and 319, 211 and 212 s of the owner's CPU. The musts of 0.65 of 0.5.0's CPU and 0.7 of its time are therefore not shown.
