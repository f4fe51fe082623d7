# 370. A verdict on an interim cluster holds for the new text of an outdated record

Found by: reading the code, and then a test.

How it showed: an office was away. Another had corrected a record whose only partner was there, and added a second to the same cluster. A verdict on the interim cluster, which showed the old text, held in the complete run for the new one.

Cause: a verdict has one cutoff for each office, and the newer record's was taken for both.

Fix: if a cluster has such a record beside a newer one, the word stores no cutoffs. It holds where a result names the same versions, and takes its cutoffs from there. On other versions it is pending.

Tried or considered: a cutoff for each record would settle it, but can outgrow an entry of the run log.

Cost: such a cluster stays pending until it is judged again, if any of its records turns out to have changed. In the interim result, an earlier verdict on other versions of it is pending too.

Test: `VerdictKeepingTest.anInterimClustersVerdictHoldsOnlyIfItsOlderRecordWasNotOutdated`, which failed before the fix. There is no script.

Status: fixed
