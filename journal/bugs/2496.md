# 2496. Writers of 0.5.0 outlasted their expiry, and none could be added with one during the upgrade

**Found by** the tester of upgrades and connectors.

**How it showed.** With 0.5.0 half upgraded, `credential add --role writer --expires 90d` exited 7.

**Cause.** A credential without terms counted as self-renewing after the upgrade. So the fix of [2159](2159.md) had to refuse an expiry that it could not make final, and it missed all writers of 0.5.0.

**Fix.** A writer without terms cannot renew itself, as in 0.5.0. One with an expiry can then be added without terms. The run log is applied as before until cluster version 4.

**Cost.** After the upgrade, such a writer needs `credential change --self-renewal` if `sync` is to renew it. That includes a writer of 46065827 with plain writes and 365 days, which is stored alike.

**Test.** `CredentialRenewalTest.theExpiryOfACredentialWithoutTermsIsFinalUntilAnAdminSaysOtherwise` failed before the fix.

Status: fixed
