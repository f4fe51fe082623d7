# 2492. An earlier secret outlasted the expiry that an admin gave

**Found by** the tester of the page and access.

**How it showed.** After `credential renew --expires`, the list showed the credential as expired, and its old secret worked for 60 more days.

**Cause.** The overlap was not bounded by the new lifetime.

**Fix.** It is, where the renewal is made, so the run log is applied as before.

**Cost.** A longer `--overlap` than `--expires` is cut to that.

**Test.** `CredentialTermsTest.noEarlierSecretOutlastsTheExpiryThatAnAdminGives` failed before the fix.

Status: fixed
