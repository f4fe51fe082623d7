# 381. A moved only voter's former machine answered while its check took over 2 s

**Found by** the tester of the fix of [347](347.md).

**How it showed.** A minute after it woke, with one member cut off or on slow links, it served an old run and took verdicts for 6 s.

**Cause.** The check began only with a request, which went on after 2 s. It also asked only the first two members.

**Fix.** An only voter checks every 30 s in the background, and moves on from members that fail. If it has missed a check, it was paused, and requests wait for the next for up to 30 s.

**Cost.** Two small calls every 30 s in a cluster with one voter, also when idle. A former machine that ran on while cut off, or was paused for under a minute, answers until its next check succeeds ([414](414.md)).

**Test.** `FormerVotersTest.andFindsOutWithoutARequestThoughTheFirstMembersAreDown` failed before the fix. The script exits 0, also on slow links.

Status: fixed
