# 2050. Two followed tables share an id unnoticed

**Found by** a tester of 46065827.

**How it showed.** After an edit had made a record nobody's, another table took its id, and both exited 0.

**Cause.** A partial pass skipped other sources' records.

**Fix.** The count of [2042](2042.md) shows the lost record, and the full pass refuses.

**Test.** `FollowContract.anIdThatAnotherTableTookAfterAnEditIsRefused`.

Status: fixed
