# 425. An erased note stays in a half-received snapshot

**Found by** the tester of the review.

**How it showed.** A voter's disk was too full for the leader's snapshot, or the snapshot was damaged. After a complete erasure, the note was still in that voter's `run-log`, under `tmp`.

**Cause.** Ratis receives each try into a new folder, and leaves those that fail. They were cleared only when the log was next opened.

**Fix.** They are deleted with the log's earlier entries, under the lock of an installation. Without it, Ratis could move the old snapshot away and then find no new one.

**Cost.** A snapshot that is arriving during an erasure is sent again.

**Test.** `RatisRunLogTest.aSnapshotThatNeverArrivedWholeGoesWithTheOldEntries`, which fails without the fix. The tester's script exits 0, also with `--flip`.

Status: fixed
