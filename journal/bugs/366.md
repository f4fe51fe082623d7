# 366. When a pair's *distinct* verdict lapses and returns, its records' fixed findings vanish

Found by: the tester of the core.

How it showed: a cluster was confirmed, one of its pairs was marked distinct, and the third record was deleted. A stricter threshold parted the pair for one run, and its two records were then no longer fixed.

Cause: a word knew only the run in which it last returned, since the fix of [275](275.md). The exception then looked newer than the cluster's lapse. An assignment of the pair, or the same verdict given again, did the same.

Fix: a word knows every span of runs in which it held, and takes over those of a word to the same effect that it replaces. A pair is excepted if any such word held in the cluster's last run.

Cost: none in storage, as the spans follow from the events.

Test: `FindingsTest.aPairThatWasExceptedFromItsClusterStaysSoWhenItsVerdictReturnsOrIsRepeated`.
The test fails with the fix taken out.

Script: exit 0 on the fix. The tester's search for operations that change no record, but change findings, found none in three seeds with 113 such operations.

Status: fixed
