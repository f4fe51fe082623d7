# 123. A used token works again after the authority is restored

**Found by** the tester of access.

**How it showed.** It certified a second key for a running office.

**Cause.** The only record of its use was in the authority's folder.

**Fix.** Invitations are kept in the voter's data folder, which is never restored from a backup. Should that disk go back too, an unused token is refused for an office that has joined or moved since.

**Cost.** Open tokens are lost with that folder. If the voter's whole disk is rolled back to between an invitation and its use, a token for a member at its old addresses works again until it expires.

**Test.** `EnrolmentTest.aRestoredAuthorityNeitherRevivesATokenNorMissesAKey`. It failed with the fix taken out. `access_used_token_works_again_after_authority_restore` exits 0.

Status: fixed
