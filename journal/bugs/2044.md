# 2044. On PostgreSQL 18, `sync --follow` stops the application's updates

**Found by** a tester of 46065827.

**How it showed.** After one pass, every `UPDATE` and `DELETE` failed on a table with `REPLICA IDENTITY FULL` and a generated column.

**Cause.** Version 18 refuses those on a published table whose identity has an unpublished generated column.

**Fix.** Such a table is refused before anything is made. Whenever a table is refused, also one that has lost its key since, its publication is dropped, or its owner is told how. CI runs the tests of `--follow` on version 18 too.

**Tried or considered.** `publish_generated_columns` covers only stored columns, so a refusal would still be needed.

**Cost.** Such a table needs an index as its identity, or plain passes.

**Test.** `FollowPostgres18Test.aGeneratedColumnInTheIdentityLeavesTheTableWritable` and `FollowPostgresContract.aTableThatLosesItsIdentityIsPublishedNoMore`.

Status: fixed
