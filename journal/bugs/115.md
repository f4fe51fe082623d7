# 115. A token from before undoes a revocation and a retirement

**Found by** the tester of access.

**How it showed.** The office enrolled, got new certificates, and was a member again.

**Cause.** Nothing that happened after an invitation was compared with it.

**Fix.** An invitation notes how things stood. `TokenCheck` refuses it after a retirement, a move, a revoked certificate of the office, or the end of the credential that made it. The run log notes retirements from cluster version 2.

**Tried or considered.** Deleting the invitation at a retirement would fail while the authority's voter is down.

**Cost.** Only founders and voters enrol without a quorum. Tokens of 0.4.0 have no such note, and must be made anew.

**Test.** `EnrolmentTest.aTokenEndsWithALaterActAgainstItsOfficeOrItsMaker`. It failed with the fix taken out. `access_open_token_undoes_revocation_and_retirement` exits 0.

Status: fixed
