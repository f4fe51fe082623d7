# 2511: Of two renewals of one file, one failed

**Found by.** The tester of the page and access.

**How it showed.** Of two `credential renew-own` at once, one exited 3 or 4, and might say to ask an admin. The file had a working secret.

**Cause.** `CredentialRenewer` did not read the file again after another process had replaced its secret, or moved a waiting one in.

**Fix.** After a failure it catches up with the file. If that now has another secret which the cluster knows, the renewal is done.

**Cost.** One more call after a failed renewal.

**Test.** `UnansweredSecretsTest.aRenewalThatAnotherOvertakesGoesOnWithItsSecret`. One of its two cases failed before.

Status: fixed
