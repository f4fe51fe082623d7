# 2241: Two records are compared under a rule that covers neither

**Found by.** A tester of 46065827.

**How it showed.** Two owners with different birth dates were shown under the rule for deeds.

**Cause.** Neither rule gave a score, so the first was taken.

**Fix.** A rule that covers more of the two comes first.

**Cost.** None.

**Test.** `ShownRuleTest`.

Status: fixed
