# 58. Findings vanish without a word when their cluster loses a record, and count twice in the chart

**Found by** the tester of the review page.

**How it showed.** After one office deleted its record, the others' findings left "To correct" without being fixed. A record confirmed by a pair's verdict counted as open too.

**Cause.** A lapsed verdict whose records still match had no state, and open records were counted by cluster.

**Fix.** Such findings are *reopened*. The clerk's list says how many there are and leads to them, and says if pending verdicts may add more. Each record counts in one state.

**Cost.** One more call for each view of the findings.

**Test.** `FindingsTest`, and `ChangingUsersTest`, which fails on the old page at an earlier step. There is no script.

Status: fixed
