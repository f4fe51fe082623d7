# 2142. With short records, one lost hub leaves checks unanswered

**Found by** a tester of 46065827.

**How it showed.** After a first run on records of eight words, the owner was killed, and its standby lacked the signatures.

**Cause.** `CopyLimits` stops a standby's copy at 4.5% of the data or less, and only later runs go on with it. Checks need a whole copy.

**Fix.** None. Until a copy is whole, `status` warns, and answers say that they are not whole.

**Failed attempt.** A head finished a copy within its site once no run was open. That only moved the bytes out of the run's count: `RemoteCopyShareTest` then saw copies of 8.0% of the data, against its limit of 4.5%. The promise of a tenth matters more, so we undid it.

**Second failed attempt.** In `9d422467`, offices searched their own records while a cell's head was lost, and `OwnerHeap` counted the indexes of checks. The script passed, but the checker of `SimulationTest` and `OverlapSimulationTest` reported wrong answers to checks. We undid both changes without tracing that.

**Cost.** None.

**Test.** `StrainedChecksTest.aHubMayBeLostAfterAFirstRunOnShortRecords` is expected to fail.

Status: open
