# 2321: An entity's lasting link became pinned

**Found by** a tester of 46065827, in Chromium. After a click, the address named a run.

**Cause.** The page wrote its run into every address.

**Fix.** An entity's address that names no run is left so.

**Cost.** None.

**Test.** `EntitiesPageTest`.

Status: fixed
