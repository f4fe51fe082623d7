# 2142. With short records, one lost hub leaves checks unanswered

**Found by** a tester of 46065827.

**How it showed.** After a first run on records of eight words, the owner was killed, and its standby lacked the signatures.

**Cause.** `CopyLimits` stops a standby's copy at 4.5% of the data or less, and only later runs go on with it. Checks needed a whole copy.

**Fix.** If a cell's head does not answer, the asker sends the signature to each office that no standby has whole. That office searches its own records, as of its cutoff: `HomeSearch`. This also covers a hub that has no standby.

**Failed attempt.** A head finished a copy within its site once no run was open. That only moved the bytes out of the run's count: `RemoteCopyShareTest` then saw copies of 8.0% of the data, against its limit of 4.5%. The promise of a tenth matters more, so we undid it.

**Considered.** Offices could resend their signatures once the head is lost. But only a run can give a cell to another hub, and checks would wait for the thin links.

**Cost.** Until the head is back or a run completes, each check is a call to every such office, which the asker must be able to reach. The first waits while they sign their records again, into an index on their disks.

**Tests.** `StrainedChecksTest.aHubMayBeLostAfterAFirstRunOnShortRecords`, which was expected to fail. `CheckTest.withEveryHubLostTheOfficesSearchThemselves` holds the answers to brute force. That class's other tests lose these calls, so that they cannot hide a holder that fails.

Status: fixed
