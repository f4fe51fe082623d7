# 367. Two overlapping passes can both pass the last check

**Found by** the fixer of `sync`, from a tester's lead about [255](255.md).

**How it showed.** In a test: a pass was held up just before it was noted, another wrote a row that was then deleted, and both exited 0 with that record in the office.

**Cause.** The look at the register and the note of the good pass were two calls.

**Fix.** The note names the good pass that it follows, and the register checks that as it saves. The pass that comes second starts again.

**Cost.** A field in the call, and one call fewer. If the answer to a note is lost, the pass may read its source once more.

**Test.** `SyncSqliteTest.ofTwoPassesThatEndTogetherTheSecondToBeNotedStartsAgain`. Seen to fail without the fix. There is no script.

Status: fixed
