# 330. An only voter whose disk had gone back did not have positions lodged again

**Found by** comparing the limits of [267](267.md) with the promises.

**How it showed.** Its log stayed behind a connected office until that one's next write or cutoff, so a rollback of the office meanwhile would have gone unseen.

**Cause.** Offices are recalled when an epoch ends, and an only voter begins none.

**Fix.** After each start with a log, it sends every member the roster once. A member that is sent one checks in.

**Tried or considered.** An epoch would raise the roster's version, so that a former voter on an old disk could outrank its successor ([231](231.md)).

**Cost.** One roster and one check-in for each member, at each restart of an only voter. An absent one is tried every 20 s.

**Test.** `RestoredPositionsTest.anOnlyVoterWhoseDisksHaveGoneBackHasPositionsLodgedAgain` failed before the fix. There is no script.

Status: fixed
