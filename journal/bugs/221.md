# 221. An auditor is shown a new record that has the id of a paired one

**Found by** following a lead on `ComparedRecord.fetch`.

**How it showed.** After an erasure that had reached the office but not the results, a new record under that id was shown in full by Compare.

**Cause.** The right to see a record was decided by its id, also when the run had not held the version that was fetched.

**Fix.** Only a version that the run held counts as paired.

**Cost.** None.

**Test.** `ResultEndpointsTest`, which failed before the fix. There is no script.

Status: fixed
