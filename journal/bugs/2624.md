# 2624: An untouched record was fixed when its partner's office joined again

**Found by.** The tester of histories.

**How it showed.** A threshold had parted a record from one partner, whose office retired. In the night of its return the other partner was corrected, and the record was listed as fixed.

**Cause.** `Corrections` had no tokens for an office that the run before lacked, yet did not count it as gone.

**Fix.** It does.

**Cost.** None.

**Test.** `ShrunkClustersTest.norIfItsPartnersOfficeJoinsAgainInThatNight` failed before the fix.

Status: fixed
