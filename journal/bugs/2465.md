# 2465: An unsaved note stays in the tab of a refused auditor

**Found by.** It was admitted as the cost of [478](478.md).

**How it showed.** After a revocation, the note stayed in the tab's storage for as long as the tab was open.

**Cause.** Drafts had no end but a sign-in.

**Fix.** They are discarded a day after the sign-in form appears. The form says so before and afterwards.

**Cost.** Their author has a day to get a new credential. A shorter time would lose work when one expires overnight.

**Test.** `DeliberateSavesTest.aRefusedAuthorsNoteLeavesTheTabAfterADay` failed before the fix.

Status: fixed
