# 2165. A refused webhook's password stays in the trail

**Found by** a tester of 46065827.

**How it showed.** `webhook set` refused an address with a password, which was then in the trail on both disks.

**Cause.** The address was noted before it was checked.

**Fix.** It is noted only if it passes the same check. Other calls of admins take no secret, and are still noted with their body.

**Cost.** The entry of a refused address does not show it.

**Test.** `TrailOfEveryCallTest.aWebhooksAddressIsInTheTrailUnlessItIsRefused`.

Status: fixed
