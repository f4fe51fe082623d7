# 2168. The changelog did not say that `held_by` is gone

**Found by** a tester of 46065827. A request with that field of 0.5.0 got 400 after the upgrade.

**Cause.** `fe05c121` removed the field, and the changelog named only what that did to `load`.

**Fix.** The changelog has the break and its step. Restoring the field would be code that only old programs need. No code changed, so there is no test.

Status: fixed
