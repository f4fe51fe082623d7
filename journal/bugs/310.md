# 310. A dropped rule undoes the verdict that its sibling had inherited

Found by: the tester of the fixes to verdicts.

How it showed: a verdict passed to two rules and was withdrawn under one. That rule was dropped and the other renamed, and the verdict was gone.

Cause: the withdrawal followed the inherited word, and so replaced it under every rule that saw both.

Fix: a merged rule's word never replaces one of the rule's own line.

Cost: none, since it only compares words that are read anyway.

Test: `HandoverTest.aDroppedRuleDoesNotUndoWhatItsSiblingInherited`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
