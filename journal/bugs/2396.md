# 2396: A trial takes the first 5,000 verdicts

**Found by.** The tester of the page and access. With 5,000 pairs judged each way, `trial --verdicts` gave a precision of 1.00.

**Cause.** `VerdictLabels` cut the list in the order of the clusters' numbers, which go by age, size and office. `rules suggest` learned from the same list.

**Fix.** It keeps the 5,000 pairs with the lowest hashes.

**Cost.** It reads all verdicts of the run. Not timed.

**Test.** `ManyVerdictsTrialTest`, which gave 0.8 for 0.5 before the fix.

Status: fixed
