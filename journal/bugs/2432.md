# 2432. `09:05:00.000000000` does not match `09:05:00`

**Found by** a tester of 46065827.

**How it showed.** A time without a date keeps the zeros of its fraction in its token. So a CSV export can differ by that token from the same table as Parquet.

**Cause.** The tokeniser respells only times that follow a date, as the manual says.

**Failed attempt.** We gave revision 2 to all canonical settings, and dropped the zeros there. The marked test passed, but four others failed.
A stored digest cannot show what a later revision would make of the judged text. So in every upgraded cluster, each verdict on a record that was saved again became pending, with or without a time in it. Every cluster would also resend all its signatures. That is worse than the bug, so we undid it.

**Fix.** Revision 4 drops the zeros word by word, so its words follow from the old ones. Texts that had equal words have equal words now, and `Reading.withoutWordSteps` lets all evidence about a verdict stand. Under q-grams, equal sets of q-grams stand for equal words here, as they did for the verdict before.
A founding chooses the revision, and the settings record that. An upgraded cluster keeps its signatures until an admin chooses it too. Rules by roles stay at revision 3.

**Considered.** Also padding `9:05` to `09:05:00`. That may be a book and page, or a scale. Letting the setting go down again: nothing carries a verdict that way.

**Test.** `TokenRulesTest.aBareTimeLosesTheZerosOfItsFraction`, `RevisedTokeniserTest.trimmingTimesLosesNoVerdictOfRevisionOne`, and `ReleasedFilesTest.anUpgradedClusterTrimsTimesOnceItIsToldTo`.

Status: fixed
