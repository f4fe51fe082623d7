# 122. `authority revoke` misses a key after the authority is restored

**Found by** the tester of access.

**How it showed.** It exited 0, and the key went on working under a renewed certificate.

**Cause.** It revoked the serials in the folder, which was the only list of them.

**Fix.** A certificate's serial holds a generation, and revoking an office ends it. With `--serial`, the key is revoked too. See [Keeping copies current](../keeping-copies-current.md).

**Cost.** Nodes of 0.4.0 act on the serials alone until they are upgraded.

**Test.** `EnrolmentTest.aRestoredAuthorityNeitherRevivesATokenNorMissesAKey`; this part was not run against the old code. `access_revoke_misses_key_after_authority_restore` exits 0.

Status: fixed
