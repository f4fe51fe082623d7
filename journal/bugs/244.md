# 244. An office obeys a revoked writer after the voter that owed it the news has restarted

**Found by** the tester of the fixes to revocation.

**How it showed.** A writer was revoked while its office was cut off, and the voter that took the revocation restarted. With the link back, the writer read a record and overwrote one.

**Cause.** The rest of [112](112.md). Who is still to be told is only in that voter's memory. A write is saved before its position report shows the old credentials, and its credential is not checked again.

**Fix.** None yet. Left to try: keep who is to be told in the run log, as for the roster.

**Test.** `ClusterCredentialsTest.theVotersGoOnTellingAnOfficeAfterARestart` is expected to fail.

Status: open
