# 2493. A crash in `credential renew --expires` left self-renewal on

**Found by** the tester of the page and access.

**How it showed.** The only voter was killed during the command. The printed secret could then renew itself.

**Cause.** The renewal and the end of self-renewal were two entries, with a wait for the offices between them.

**Fix.** From cluster version 4, one entry does both. While releases are mixed there are still two, and a command that exits 5 must be repeated.

**Cost.** None.

**Test.** `CredentialRenewalTest.theEntryWithAnAdminsExpiryEndsSelfRenewal` failed before the fix.

Status: fixed
