# 310. A dropped rule undoes the verdict that its sibling had inherited

Found by: the tester of the fixes to verdicts.

How it showed: a verdict passed to two rules and was withdrawn under one. That rule was dropped and the other renamed, and the verdict was gone.

Cause: the withdrawal followed the inherited word, and so replaced it under every rule that saw both.

Fix: a merged rule's word never replaces one of the rule's own line.

Cost: none.

Test: `HandoverTest.aDroppedRuleDoesNotUndoWhatItsSiblingInherited`. It was not run without the fix; the script was.

Script: exit 0 on the fix.

Status: fixed
