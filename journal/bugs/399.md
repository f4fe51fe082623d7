# 399. An office that an authority of 0.4.0 enrols again, after this release revoked it, is still revoked

**Found by** the tester of the access guards. It is the rest of [365](365.md), and needs no node to go back.

**How it showed.** Every command exited 0, upgraded nodes refused the new certificate, and runs failed.

**Cause.** Release 0.4.0 signs every certificate as the first generation.

**Why it stays.** The signer is code of 0.4.0. Its answer has no list of revocations, so `enrol` cannot tell, and no node can tell that certificate from a stolen one. Refusing the revocation until that voter is upgraded would leave a stolen key good.
The changelog's upgrade steps now give the order.

**Cost.** None. Enrolling once more, after the upgrade, mends it.

**Test.** `CertificateRenewerTest.aCertificateThatTheLastReleaseSignsAfterARevocationIsGood`, which is expected to fail. The tester's script still exits 1.

Status: open
