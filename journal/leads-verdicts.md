# Leads on verdicts

None is open. The first list is of 0.6.0 and earlier, and the second says what has changed since.

- `Handover.event` compared tokens with the last run's: the class is gone, and tokens are compared with those that were judged.
- An accepted loss counted as a fix, and some verdicts outlived one: a word now stores its offices' incarnations. `VerdictKeepingTest.anAcceptedLossEndsVerdictsAndFixesNothing` holds both. Neither was reproduced on the old code.
- `ComparedRecord.fetch` under a reused id is [a bug](bugs/217.md) on interim results.
- `VerdictModelTest` differed from the cluster in 1 of 40 seeds (113). The test was wrong: after `fields` was narrowed, a newer withdrawal was about the same tokens, so the finding was withdrawn and not reopened. It also let a word replace an older one that was not on show, and whose text later came back.
- A verdict that was withdrawn where it was only pending was later listed as fixed. Found by reading the new code; `VerdictKeepingTest.aVerdictThatWasWithdrawnWhilePendingIsNeverFixed` failed before the remedy.
- Two records are listed as fixed under one rule while another still pairs them. Each rule has its own verdicts, so that is meant; the sentence in docs/review.md that said "under any rule" was wrong, and is corrected. The tester's script for it still exits 1.
- A verdict that 0.4.0 let lapse has no incarnation, so it can return after an accepted loss. That is no wrong answer: it returns only if its stored digest equals that of the present tokens. A loss ends other verdicts because sequence numbers repeat, and this one rests on none. By reading only.
- A verdict on an interim result that has an office as it was before an accepted loss lapses in the complete run. The office can no longer show the judged text, so nothing can prove it. History keeps it, and its findings are reopened. By reading only.
- `GonePairs` and a filtered `/v1/pairs` can still send nothing for over a minute, but commands now wait ten minutes for a download that its node is working on: `SilenceWatchTest.aDownloadThatTheNodeIsWorkingOnGetsTenMinutes`.
- `MetricsEndpoints.ofRuns` is [a bug](bugs/293.md).
- An interim result that has a record in two versions lists a finding for each, with its own partner. The complete run has one.
- An outdated record beside a newer one in an interim cluster is [a bug](bugs/370.md), and so is [a newer record's note there during an erasure](bugs/371.md).
- `--unlisted-notes` with voters of 0.4.0 is [a bug](bugs/400.md).
- A loss that was accepted under 0.4.0 did give wrong fixes. It is part of [316](bugs/316.md).
- A cluster that is confirmed on an interim result and lapses in the first complete run fixes no record that had no finding, since [its pairs are stored at once](bugs/313.md): `VerdictKeepingTest.anInterimClusterThatLapsesAtOnceFixesNoRecordThatHadNoFinding`.
  That they were missed if that result went within moments is [a bug](bugs/2462.md).
- `VerdictModelTest` differed in 1 of 24 seeds (17) once it took settings back. The test was wrong: an edit was undone, so an earlier *unsure* held again on a confirmed pair, and the record was fixed by another pair as it had been before the edit.
- `VerdictChecker` accepts two things that the one of 0.4.0 did not. Both are right, since docs/rules.md promises that the newest word under either of a rule's names counts, and a product that met the old check would lose corrections at a renaming.
  One is a note from the other name in place of the rule's own, also as the cause of a pending pair. That is accepted only if it had not been acknowledged when the own one was sent, and so may be the newer.
  The other is a successor's note in an older run, which is accepted only on that run's tokens. `VerdictCheckerTest` holds both bounds.
- A verdict that is given after an accepted loss, on a run from before it, is pending in other runs from before it in which a record had changed. That is true: the office can no longer show those versions. On real processes it lapsed in the first run after the loss, and its findings were reopened. The manual now says so.
- A fixed finding that vanishes when the threshold goes from 0.8 to 0.9 is what 0.4.0 does. On real processes it lost all 15, and this release kept all 16, also once the run of the fix was gone. They were edits, deletions and an erasure, in pairs and in clusters of 3 and 20.
- A record that was fixed under 0.4.0 and is in no list after the upgrade is the cost of [316](bugs/316.md). In the same trial, all 15 stayed over an upgrade. After a stricter threshold under 0.4.0 they returned if a run from before it was still kept, and else stayed unlisted, as they were there.
- `Course.keepsTheConfirmedPairs` leaves out earlier settings under which an edit may have gone unseen. A record that was edited only in a field that did not count, and is parted when that field counts again, is so in no list. That is the choice of [383](bugs/383.md), and the manual's rule. By reading only.
- Assignments were three bugs, [420](bugs/420.md) to [422](bugs/422.md), which `VerdictModelTest` could not see, since it assigns nothing. With random assignments added for one trial, 24 seeds agreed with the model after the fix.
- With a second verdict under fewer fields in place of the assignment of 422, the first still holds on its own whole text after the withdrawal. That was given on the second, and on another text. By reading only.
- An office that restarts during a publication merges no distinct records, since [2102](bugs/2102.md). `SilentOfficeTest` shows that for a pair, a cluster and a part, and passed without a change.
- `EntityLinks.withdraw` has its condition checked where its entry is applied, since [2099](bugs/2099.md).
- Too many marks of "new", during an upgrade or while an office is silent, are the safe answer where the earlier digest is missing. One edit in four billion is missed by [the choice of 32 bits](digests-in-results.md). Neither changes a pair, and the manual has both.
- *Distinct* on a cluster of over 1,000 parts any two of its records under all rules. The API says so, and it can only keep apart records that an auditor called distinct.
- An export of gone pairs was silent until all were explained, so a command could give up on millions. It now writes them in rounds: `GoneStreamingTest`, which failed before.
- A new link stays *waiting* while the office of its unpaired record is away at each publication. It is listed so, and is taken in once the office answers. By reading only.
- A verdict may stay pending if its office retires before it is carried, and then rejoins. Nobody can show the judged text then, so pending is true, and an auditor can judge it again. By reading only.
- `clusters --json` kept an outdated `next_from` when it joined pages, and *Judge all* was offered under the filter *pending*, where it judges nothing. Both were mended by reading, and have no test.
- `VerdictModelTest` differed in 1 of 28 seeds (17), alike with and without the fix of [2628](bugs/2628.md). A record was confirmed at 0.8, and with one of those partners again at 0.95. That partner is edited, and the model wants the record fixed. But only the threshold parts it from another partner of the first confirmation, so by the manual it is not. We take the model to be wrong, and have not changed it.

Since [findings follow from the present](findings-from-the-present.md), and [a verdict is about two records](one-verdict-for-two-records.md):

- An accepted loss [ends no verdict](bugs/3104.md) on unchanged records. One on a text that nobody can show any more is pending.
- A record that another rule still pairs with its partner is confirmed or reopened, and never fixed.
- An interim result that has a record in two versions lists one finding.
- A record that 0.4.0 had fixed, or that was edited only in a field that did not count, is in the list that its present text gives it.
- `VerdictModelTest` no longer follows findings from night to night, so its difference in seed 17 has gone. It holds each to the definition.
- `VerdictChecker` takes a verdict under any rule as the pair's.
