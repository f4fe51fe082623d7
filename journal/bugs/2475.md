# 2475: A note that is typed after a click on a leaving cluster saves verdicts

**Found by.** The tester of the page and access.

**How it showed.** While a voter was slow, a click on the Note field of the cluster that was leaving took no focus. The letters of the note then judged up to seven unread clusters.

**Cause.** That cluster is inert, so the click seemed to be on no field. The fix of [2301](2301.md) knew only of fields that had had the focus.

**Fix.** A click within the leaving cluster counts as one on a field. And any letter or digit that is no key of the page does too, whatever made it miss its field.

**Cost.** After a mistyped key, Esc or a click is needed.

**Test.** Two cases of `TypingTest` failed before the fix.

Status: fixed
