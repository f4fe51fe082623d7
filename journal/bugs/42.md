# 42. A verdict lapses when `fields` is widened, though its records are as judged

Found by: the tester of histories.

How it showed: An edit of a field that did not count was undone, and all fields were then compared.

Cause: The judged text was read at the newest run in which the verdict held, where that field differed.

Fix: It is read at the judged cutoff. Once the office has forgotten that, the digests by field decide.

Tried and failed: one digest of all fields, which left such verdicts pending for good.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`. Its two usual seeds passed with the fix taken out of a copy, so `HandoverTest.aVerdictHoldsUnderMoreFieldsThoughOneOfThemChangedMeanwhile` was added, and failed there.

Script: exit 0 on the fix.

Status: fixed
