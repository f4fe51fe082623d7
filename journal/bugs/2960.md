# 2960: A raised threshold took fixed records off the list for one run

**Found by.** The last tester of findings. It was a regression against 46065827.

**How it showed.** A cluster of three is confirmed at 0.8. At 0.95 one record is corrected, and the other two match. Back at 0.8 one of those is deleted, so all three are fixed. The threshold then rises to 0.9, with no edit. For that run the two were in no list and no export, with no notice.

**Cause.** The run under the confirmed terms logged nothing, since it parted nobody and nobody matched. So the last logged match was that under 0.95. `LapsedConfirmation` took it for one that the leader had yet to examine. The leader did not, since the run before was not stricter.

**Fix.** When the confirmed terms return after matches were logged under stricter ones, `VerdictTracker.laterParting` logs who matches even if nobody does. No format changes.

**Cost.** One more event for such a cluster, in that run.

**Test.** `ShrunkClustersTest.recordsThatWereFixedBetweenTwoStricterSettingsStayFixed` failed before the fix. With it, the tester's case holds on real processes.

Status: fixed
