# 241. An office that missed its retirement obeys a revoked credential after it joins again

**Found by** the tester of the fixes to revocation.

**How it showed.** An office was retired while cut off, a writer was revoked, and the office was joined again. The writer then read a record and overwrote it.

**Cause.** Revocations go to members only, and joining sent just the roster. The office had seen no roster without itself, so nothing made it check.

**Fix.** An office that is sent a roster more than one version ahead fetches its credentials, and requests wait for that.

**Cost.** One small fetch at such an office.

**Test.** `ClusterCredentialsTest.anOfficeThatMissedItsRetirementChecksWhenItJoinsAgain`, which fails without the fix. The tester's script exits 0.

Status: fixed
