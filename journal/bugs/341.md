# 341. `sync` of MariaDB reads uncommitted changes if the server does so by default

**Found by** the search for other cases of [325](325.md).

**How it showed.** Under `READ-UNCOMMITTED`, a pass missed a row whose deletion was then rolled back.

**Cause.** The pass took the session's level of isolation.

**Fix.** It asks for REPEATABLE READ.

**Cost.** One more statement.

**Test.** `SyncMariaDbTest.theServersLevelOfIsolationShowsNoHalfOfATransaction`, on a real server. It fails with the fix taken out. There was no script.

Status: fixed
