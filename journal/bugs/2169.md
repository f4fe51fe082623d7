# 2169. The changelog did not say that 0.5.0's `voter backup` stops working

**Found by** a tester of 46065827. That command exits 2 from the first run after the upgrade on.

**Cause.** It refuses the entities' files, whose names it does not know.

**Fix.** The changelog has the break and its step. The message is the old command's own, so the tester's script, which reads only that, cannot pass. No code changed, so there is no test.

Status: fixed
