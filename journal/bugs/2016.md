# 2016. A restore revived a revoked credential

**Found by** a tester of 46065827, with real processes.

**How it showed.** The backup was from before the revocation. Afterwards the secret read records again, at an office that had refused it.

**Cause.** A copy of the credentials cannot tell one that was revoked from one that it never had.

**Fix.** The roster counts each name's revocations, and renewals without overlap. A log that is shown a higher count revokes the name. See [lost rosters](../lost-rosters.md).

**Cost.** A revocation changes the roster. A credential that is added again before the member with the higher count returns is revoked too. Revocations from before cluster version 4 are not counted.

**Test.** `ForgottenRostersTest.revocationsOutlastARestore`.

Status: fixed
