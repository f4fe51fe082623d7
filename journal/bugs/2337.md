# 2337. A successor that could not take the lead stopped the cluster

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** The leader's replacement had not ended after a minute, when the newcomer answered but never stood.

**Cause.** The leader offered the lead to the same voter each time, and committed nothing for six election timeouts.

**Fix.** Each voter that has caught up gets a turn of three seconds.

**Test.** `UnableSuccessorTest` failed before.

Status: fixed
