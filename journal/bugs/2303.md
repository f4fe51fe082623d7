# 2303: A double click made a link and withdrew it

**Found by** a tester of 46065827, in Chromium. The link and its note were gone after a double click on “Link them”.

**Cause.** Withdraw appeared where the first button had been, and acted at once.

**Fix.** Withdraw ignores the second click of a double click. A slower second click meets the question of bug 2304.

**Cost.** None.

**Test.** `LinkFormTest`.

Status: fixed
