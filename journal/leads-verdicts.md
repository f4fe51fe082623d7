# Leads on verdicts

- `Handover.event` compared tokens with the last run's: the class is gone, and tokens are compared with those that were judged.
- An accepted loss counted as a fix, and some verdicts outlived one: a word now stores its offices' incarnations. `VerdictKeepingTest.anAcceptedLossEndsVerdictsAndFixesNothing` holds both. Neither was reproduced on the old code. A verdict that 0.4.0 let lapse has no incarnation, so it can still return with its tokens after a loss.
- `ComparedRecord.fetch` under a reused id is [a bug](bugs/217.md) on interim results.
- `VerdictModelTest` differed from the cluster in 1 of 40 seeds (113). The test was wrong: after `fields` was narrowed, a newer withdrawal was about the same tokens, so the finding was withdrawn and not reopened. It also let a word replace an older one that was not on show, and whose text later came back.
- A verdict that was withdrawn where it was only pending was later listed as fixed. Found by reading the new code; `VerdictKeepingTest.aVerdictThatWasWithdrawnWhilePendingIsNeverFixed` failed before the remedy.
- Two records are listed as fixed under one rule while another still pairs them. Each rule has its own verdicts, so that is meant; the sentence in docs/review.md that said "under any rule" was wrong, and is corrected. The tester's script for it still exits 1.
