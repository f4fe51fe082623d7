# Checking verdicts and erasure under faults

**The problem.** Verdicts cannot be recomputed, and an erasure's receipt is a legal statement. Both had tests of single faults, but neither was in a random scenario.

## Choices

| Choice | The other option | Why |
|---|---|---|
| Every verdict has its own note and names the revision that its auditor saw. A pair's notes are then a list that only grows | Search for a linearisation of unconditional writes | Each answer is checked against one known prefix, with no search and no clock |
| The office's writer deletes a record before the admin erases it | Let `erase` delete it | The checker foretells every sequence number, which needs one writer an office. The deletion still races with the cutoff. `erase` of a live record is left to `EraserTest` |
| Each erased record has a word of its own, and the disks are searched for it | Trust the receipt | The receipt is the claim under test |
| The new clients draw from their own seed, in variants of the scenarios | Add them to every seed | Old seeds keep their records and faults |
| A system property forces several cells in the test of real processes | Load records until cuts pay | That takes millions, and the checker compares every record with every other. Without it that test had one owner for each rule |

## What it found

| Fault | How it showed | Remedy |
|---|---|---|
| A note that was saved between the erasure of the notes and that of the results stayed, and the receipt was complete | 4 of the first 12 seeds | The notes are erased again after the results, and the run log refuses a verdict on a replaced result. A second pass alone would miss a writer that had opened the result earlier. 720 seeds then passed |
| One flipped bit in Ratis's `raft-meta.conf` kept a voter from starting, for good. Two other voters that had restarted then waited for it | 1 of 1,200 seeds, and 1 of 24 runs on real processes | Without a snapshot the file is deleted at each start. With one it was already written anew |
| Under postings, an index with a damaged manifest was built anew in silence after a restart | 1 of 400 seeds, as a failed run | It is reported as lost |
| Under postings, an index that was damaged, gave answers and was then wiped left **a complete run without some pairs** | By reading, after the last one. A test gave a wrong result with 10, 20 and 40 flipped bits, and a right one with 3 | Each index has a random number. It costs 8 bytes for each office and shard, and a first run repeats its pass if an office loses its index |

No seed had found the last one: it needs two faults on one office within one pass. The signature protocol checks each chunk as it reads it, and maps no file.

**Late files.** In 1 of 10,220 seeds (1024715, with verdicts), a voter kept a verdict file with an erased note after a complete receipt. The file was dated 0.4 s after that voter's last sweep.
A late flush, a late request to hold files and a late reader could each save a file for a list that the run log had left, and nothing swept until the list changed again. Which of them did it is not known.
Result files had the last two paths as well. Each now looks at the log under the lock that the sweep takes, and refuses; four tests failed before. Sweeping after every such save was the other option, but the text would have been on disk for a moment after the receipt.

## Wrong guesses

- The checker first read only the latest run. A copy of the program that never rewrote results then passed for ten nights, because the latest run is mostly cut after the deletion. Kept runs are now read again each morning.
- Over HTTP a verdict can be read only while its records are a pair, so the last reading missed many. Each night's verdicts are now also read in the run that was judged.
- Two first tests of the remedies passed without them. One flipped a voter's name into another's, and the other damaged the base run's manifest too.
- 12 of 150 overlapping scenarios with rules seemed to lose published pairs. The scenario meant to roll back only an owner's cells, but kept the office's files of the first rule alone.

## Power cuts on separate machines

Four virtual machines, three of them voters, ran under `scripts/check-promises --records 2000 --cluster-members 60`. An inotify watcher stopped a node as it began, renamed or deleted a result file,
a compacted record log, a verdict file or a snapshot. The power was then cut, which drops unsynced writes.

| Seed | Cuts | The checker found nothing wrong in |
|---|---|---|
| 7101 | All four machines 10 times, and one once. Then each node in turn got a newer build of the same release | 4,585 writes, 100 complete runs, 3,272 full reads, 4,388 verdicts and 81 erasures |
| 7102 | All four, 9 times | 2,367 writes, 50 complete runs, 1,686 full reads, 1,603 verdicts and 37 erasures |

Only the second trial read every verdict back. Neither searched the disks. In the first, 17 more runs were ended by erasures, and none by a cut.
