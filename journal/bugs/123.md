# 123. A used token works again after the authority is restored

**Found by** the tester of access.

**How it showed.** It certified a second key for a running office.

**Cause.** The only record of its use was in the authority's folder.

**Fix.** Invitations are kept on both of the voter's disks, which are never restored from a backup, and the newer copy holds. Should both go back, an unused token is refused for an office that has joined or moved since.

**Cost.** Open tokens are lost with that voter, and it signs nothing while either disk fails. If both disks are rolled back to between an invitation and its use, a token for a member at its old addresses works again until it expires.

**Test.** `EnrolmentTest.aRestoredAuthorityNeitherRevivesATokenNorMissesAKey`. It failed with the fix taken out. `aDataDiskThatWentBackRevivesNoTokenForAMember` has the mirror's copy. `access_used_token_works_again_after_authority_restore` exits 0.

Status: fixed
