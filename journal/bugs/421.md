# 421. An assignment under more fields hides a verdict

**Found by** the tester of verdicts and access.

**How it showed.** A pair was confirmed, and a field that did not count was edited. One run counted it, and the reopened pair was assigned there. Under the former fields it then had no verdict and no findings.

**Cause.** The assignment of an unjudged subject was a word without a finding. Under fewer fields it fitted too, was the newest, and so worked as a withdrawal.

**Fix.** Such a word replaces only other assignments, and shows only where no finding holds or may hold.

**Cost.** An assigned pair is pending until its earlier verdicts have been compared, as it would be without the assignment. Where a withdrawal has kept an assignee and the pair is then assigned anew, History may show a lapse twice.

**Test.** `AssignmentsTest.itHidesNoVerdictThatHoldsUnderFewerFields`, which failed before the fix. The tester's script exits 0.

Status: fixed
