# 2118: A link of two live records is listed as dormant

**Found by.** A tester of 46065827.

**How it showed.** A record was written and linked while a run was open. After the run, the link was dormant.

**Cause.** A record that was absent at the run's cutoff counted as deleted.

**Fix.** A waiting link becomes dormant only if the office lacks the record now too.

**Cost.** One more question to the office for such a link.

**Test.** `EntityApiTest.aLinkWaitsForARunThatIsNewerThanItsRecord`.

Status: fixed
