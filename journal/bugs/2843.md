# 2843. Voters that go back to just before a publication publish the run again

**Found by** reading the fix of [2842](2842.md), and shown with real nodes in one JVM.

**How it shows.** All voters go back to snapshots from between a run's notice and its publication. They publish it again, and nothing says that later entries are lost. The cutoffs are the same, but entities may differ.
That span is a round of calls, unless the result waits for absent offices.

**Cause.** Voters and offices are then just as after a power cut at that moment.

**Why it is not fixed.** Failing such a run would make a plain restart need an operator. A second notice after the publication would narrow the gap and not close it. Neither was tried.

**Test.** `LostRunsTest.norDoesARunThatOnlyWaitedForItsNoticeReplaceThePublishedOne` is expected to fail.

Status: open
