# 240. A revoked admin's token works again once a new secret has the same name

**Found by** the tester of the fixes to revocation.

**How it showed.** After a leaked secret in a node's file was replaced under its name, an enrolment token that the old secret had made got a certificate.

**Cause.** The fix of [115](115.md) compared the maker's name, role, offices and expiry, which were all equal.

**Fix.** An invitation also keeps the hash of its maker's secret.

**Cost.** None.

**Test.** `EnrolmentTest.aTokenEndsWithALaterActAgainstItsOfficeOrItsMaker`. The test fails with the fix taken out. The tester's script exits 0.

Status: fixed
