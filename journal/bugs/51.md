# 51. Judge all does not assign clusters that are already someone else's

**Found by** the tester of results.

**How it showed.** It answered `saved` 0, and all stayed with the first assignee.

**Cause.** `VerdictWriter.isOpen` took an assignment for a verdict.

**Fix.** A cluster without a finding takes another assignee. A worklist also shows a pair's own assignee before its cluster's.

**Cost.** None.

**Test.** `VerdictPreconditionsTest` hands a list over, and reads the worklist. It was not run against the old code. `results_judge_all_does_not_reassign` exits 0.

Status: fixed
