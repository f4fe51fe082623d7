# 274. An assignment under narrower fields hides a verdict for good

Found by: the tester of the core.

How it showed: a pair was confirmed, `fields` was narrowed, a field that no longer counted was edited, and the pair was assigned. The judged run then showed no verdict, nor did a later run with that text.

Cause: a word replaced every earlier one that held under its own settings. Under the wider settings it was about another text, and the earlier word was gone.

Fix: a verdict or assignment replaces only words whose fields it read too, and in the same way. It hides the others wherever both hold. A withdrawal still replaces what it was given on, or a withdrawn verdict could return.

Cost: such a pair's History may show a lapse twice.

Test: `VerdictKeepingTest.anAssignmentUnderFewerFieldsLeavesTheVerdictOnTheWholeText`. `VerdictModel` had the same mistake, and is corrected.
The test fails with the fix taken out.

Status: fixed
