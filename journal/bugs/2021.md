# 2021. The loss after salvaging a compacted log was stated too small

**Found by** a tester of 46065827, with real processes.

**How it showed.** The loss was said to begin after write 2,987, yet the records of the first 500 writes were gone.

**Cause.** Compaction had dropped their first versions, and the damage took the corrections. The cut log still passed for an earlier state.

**Fix.** Where a compacted log ends before its horizon, only the writes before its first gap count as surviving.

**Cost.** One scan of such a log when its loss is accepted.

**Test.** `BranchesTest.aCompactedLogThatIsCutBeforeItsHorizonProvesOnlyItsUnbrokenStart`.

Status: fixed
