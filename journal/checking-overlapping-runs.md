# Checking overlapping runs

The history checker judged one run at a time, and only complete ones. Interim results had been tested against brute force on the join alone, without the run log, the
result store or clients. This check was made independently of the protocol's code.

## What an interim result is held to

The label gives a cutoff for each office, and the checker takes nothing else from the product. Pairs among the offices that it does not name must equal brute force at those
cutoffs. A pair with a named office must have been true with that office at its cutoff, and the other at some time since the base. A rule of "as of the newest run that both
have reached" would be tighter, but a failed run's cutoffs are forgotten, so a client cannot know it.

The manual said that no pair vanishes because an office is away. That is false if the other office has lost its working files, so the checker exempts such offices.

## Found

| Fault | How | Mended by |
|---|---|---|
| A run failed with "No intact copy". The leader's request to itself forgot the update's parts, and the sweep after the previous publication deleted them | The fourth seed | Keeping the parts |
| An interim result listed a pair twice: a corrected record's old version with an absent office's record, and its new version in that record's block | 9 of 200 seeds | Dropping the listed pair |
| An interim result had no cutoff for an absent office, whose run had failed while it was built | 1 of 200 seeds | The log passes over such an offer |
| With 32 open runs and a night due, a new leader drove nothing | Reading | The night waits for room |
| An owner with one absent and over eight silent offices named only the absent one, so an interim result could lack more than it said | Reading | It names all |
| Candidates that wait for an absent office can fill the verifier, and hold up other offices' pairs | Reading | The cell is labelled as lacking. The delay remains |

No complete run was wrong. One more seed failed by the scenario's own fault: it mended a returning office's link to one that was still cut off.

After the repairs 300 seeds were played, and 285 passed: 1,224 complete runs, 185,796 reads of them, 114,644 reads of 2,076 interim results, 1,385 absences and 560 restarts.
No seed broke a promise. Three found no leader within a minute on an overloaded machine, before any fault. Eleven failed while the machine had no threads left.

One seed in each of the two batches never ended, and the JVM then gained about 18 threads a second. Both logs show Ratis's leader committing to a log that was closed, so we blamed Ratis's close.
Two seeds of the other simulation hung too. Played 36 times with a thread dump at the timeout, they hung 13 times, and the dump showed a deadlock in the tests' own disk:
it announced a new folder's sync under its lock, while the nemesis cut the power under its own. Elections then piled up threads behind that lock.

The leader on a closed log was a second, real fault, which no seed had failed on. Ratis's close does not wait for a candidate that has just won. Closing a log at the moment of its election
showed it 23 times in 150, and never in 80 once the candidacy was withdrawn first.

## A hundred processes

100 offices held 60,000 records with two clusters of about 300, and made 800 changes a night. After a first run and three calm nights, three offices that own no cell were
killed or paused on each of 37 nights, each for 1 to 7. Every run was asked for by hand, without waiting for the last. A separate prefix join gave the right pairs.

| | Measured | Aim |
|---|---|---|
| Complete runs that were exact | 43 of 43 | All |
| Nights with a right interim result | 37 of 37, after a median of 10 s and at most 69 s on a busy machine | All |
| Age of the latest complete run | At most 8 nights | 23 |
| IP bytes between nodes, a night | 490 kB against 326 kB calm: 1.5 times | 1.3 times |
| Working files | 1.6 MB to 2.5 MB, while the records grew by a seventh. Nearly all is the owner's tables | Level |

A night that publishes nothing cost about as much as a calm one, and each publication about 130 kB more. Runs by hand are all published, where the schedule would have superseded
most. That was not measured, nor whether the owner's tables level off later.
