# 2333. A late member revoked a credential that was added again

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** After a new founding, a revoked name got a new secret. An office then handed in its former roster, and the new secret was gone.

**Cause.** The roster counted revocations by name.

**Fix.** Each credential has a random key that only the voters know. A revocation puts a hash of it into the roster, which fits no other credential.

**Cost.** 24 characters in the roster for each revocation.

**Test.** `RecalledRevocationsTest.aLateMemberDoesNotRevokeACredentialThatWasAddedAgain` failed before.

Status: fixed
