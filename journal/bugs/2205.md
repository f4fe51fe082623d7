# 2205. A first run, or one under roles, waits for ever in a mixed cluster

**Found by** the tester of upgrades, before the change was released.

**How it showed.** With an office of 46065827 and a newer leader, the run waited for that office with "Unknown role".

**Cause.** `PrepareRequest` gained a field in its version 2, which 46065827 already used for another layout.

**Fix.** Version 2 is as it was. The field travels in version 3, and only from cluster version 4.

**Cost.** Until the upgrade ends, a write after two failed first runs still makes an office send everything again.

**Test.** `PrepareRequestTest`.

Status: fixed
