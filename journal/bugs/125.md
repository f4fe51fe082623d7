# 125. An expired certificate opens new connections

**Found by** the tester of access.

**How it showed.** The office stayed up, and took part in a run.

**Cause.** The JDK does not check the dates when it resumes a session.

**Fix.** The transport checks them on every new connection.

**Cost.** None.

**Test.** `PeerChecksTest.aResumedSessionDoesNotOutliveItsCertificate`. It failed with the fix taken out. `access_expired_certificate_keeps_working` exits 0.

Status: fixed
