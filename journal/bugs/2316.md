# 2316: Values that agreed were marked unequal

**Found by** a tester of 46065827, in Chromium. Two spellings of one date showed as “must agree ≠”.

**Cause.** The page compared the texts, while the rule compares their words.

**Fix.** The node lists the fields that disagree, and only those get the mark.

**Cost.** A new field, `disagreeing`, on each side of a comparison.

**Test.** `PageWordingTest`.

Status: fixed
