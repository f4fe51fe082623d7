# 2339. A node could not start in the middle of a renewal

**Found by** reading the code.

**How it showed.** It was not seen. The key would not have fitted the certificate.

**Cause.** They are two files.

**Fix.** The certificate is first written beside its place, and a node tries that one too.

**Test.** `AuthorityTest.aRenewalThatStopsBetweenKeyAndCertificateLeavesAnIdentity`, which needs the new method.

Status: fixed
