# 161. A silent request gets 500 and stays open; a cut-off former leader is ready

Found by: the first testers, once each.

How it showed: as in the title.

Cause: Jetty lets a read after an idle timeout wait again, and readiness looked only at the start's catching up.

Fix: a body that times out closes the connection with no answer. `/ready` and its metric need a known leader on a voter.

Cost: a voter is not ready during an election. An idle follower that is cut off notices only once it is asked something.

Test: `StalledUploadTest` and `ReadinessTest`, not run without the fix. There is no script.

Status: fixed
