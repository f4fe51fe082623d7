# 32. *Judge all* on an interim result replaces a standing verdict

Found by: the tester of results.

How it showed: A record was rewritten with the same tokens. The interim result showed no verdict, and *Judge all* gave another.

Cause: Verdicts were carried only to the latest complete run, and a subject without one on its present versions counted as unjudged.

Fix: The leader settles words for the interim result and every kept run. Until then the subject is pending.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`, `VerdictsTest.aVerdictOnAnEarlierRunIsCarriedOnceItsOfficeIsBack`. The first of these failed when the fix was taken out of a copy: interim results left unsettled, and an unknown fit taken for no verdict.

Script: exit 0 on the fix.

Status: fixed
