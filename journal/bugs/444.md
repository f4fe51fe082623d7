# 444. After a change of rules, an interim result lacks an absent office's published pairs

**Found by** the tester of the core, in a recorded history.

**How it shows.** The rules changed, and an office was away in the next run. The interim result lacked about 8,000 published pairs of unchanged records. It was labelled incomplete, and the complete run was exact.

**Cause.** A changed rule starts from nothing, and an interim result has only pairs that were verified under the run's own rules.

**Why it stays.** A pair's score under other fields or another tokeniser needs the absent office's records. Showing the old score would break the promise that an interim result has only verified pairs with exact scores, so no fix exists there.
A rule that differs only in its name or threshold could take over the old pairs. That was not tried.

**Cost.** None, as nothing was changed.

**Test.** `NewClustersTest.anAbsentOfficesPairsAreInTheInterimResultAfterAChangeOfRules`, expected to fail.

Status: open
