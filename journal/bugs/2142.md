# 2142: With short records, one lost hub leaves checks unanswered

**Found by.** A tester of 46065827. After a first run on records of eight words, the owner was killed, and its standby lacked the signatures.

**Cause.** `CopyLimits` stops a standby's copy at 4.5% of the data or less, and only later runs go on with it. Checks need a whole copy.

**Fix.** None tried. Finishing the copy after the run would move the bytes that the limit is there to put off.

**Test.** `StrainedChecksTest.aHubMayBeLostAfterAFirstRunOnShortRecords`, expected to fail. A first version, with words of about eleven letters, did not show it.

Status: open
