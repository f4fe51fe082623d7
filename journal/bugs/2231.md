# 2231. A partition in a schema without `USAGE` fails every pass

**Found by** a tester of 46065827.

**How it showed.** Each followed pass was denied, though the user could read the table.

**Cause.** The publication's tables were looked up by name, which needs that right.

**Fix.** They are joined with the catalog.

**Test.** `FollowPostgresContract.aPartitionMayLieInASchemaThatTheUserCannotUse`.

Status: fixed
