# 2053. Every pass fails under a `statement_timeout` after a backlog

**Found by** a tester of 46065827.

**How it showed.** Each exited 5, and the slot kept all of the log.

**Cause.** The slot was moved over the whole backlog in one statement, whose failure nothing caught.

**Fix.** The way out of [2040](2040.md). The slot's statements also get at most half the socket's timeout, so that the connection outlasts them.

**Test.** `FollowPostgresContract.aSlotThatCannotBeMovedInTimeIsMadeAgain`. Its server cancels each move of the slot, with a timeout's error code.

Status: fixed
