# 2159. A writer outlasts the expiry that an admin gave it

**Found by** a tester of 46065827.

**How it showed.** One with `--expires 20s` renewed itself, and still read records after 45 s.

**Cause.** Self-renewal was the default beside an explicit expiry too.

**Fix.** Adding a writer with a lifetime turns self-renewal off, unless that is asked for. So does an admin's renewal with a lifetime. Credentials of 0.5.0 are [2496](2496.md).

**Cost.** After `credential renew --expires`, a feed needs `credential change --self-renewal` again. Credentials of 46065827 keep their terms, since nothing stored tells a chosen renewal from the default.

**Test.** `CredentialTermsTest.anExpiryThatAnAdminGaveIsFinalUnlessRenewalWasAllowedToo`.

Status: fixed
