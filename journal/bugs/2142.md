# 2142: With short records, one lost hub leaves checks unanswered

**Found by.** A tester of 46065827. After a first run on records of eight words, the owner was killed, and its standby lacked the signatures.

**Cause.** `CopyLimits` stops a standby's copy at 4.5% of the data or less, and only later runs go on with it. Checks need a whole copy.

**Fix.** Once the voters say that no run is open, a head finishes a copy within its site, as it does those of slices (`CopyWatch`). A copy to another site still waits for later runs. Until a copy is whole, `status` warns.

**Cost.** The same bytes move as before, but sooner, and in no run's `bytes_moved`. None of them leaves the site.

**Test.** `StrainedChecksTest.aHubMayBeLostAfterAFirstRunOnShortRecords`, which failed before. It now awaits the copy, where it also took one that was put off.
The test of the limit in `StandbysTest` became two: one within a site, and one between sites.

Status: fixed
