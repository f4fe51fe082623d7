# 2931. After a change of leader, a finished run needs its absent offices again

**Found by** the tester of the voters' fixes, once, beside [2930](2930.md). It repeats with real nodes in one JVM.

**How it shows.** A finished run waits for offices to hear of it, and the leader restarts. `voter trust` then publishes nothing, and the run waits for the offices that have left. No data is lost.

**Cause.** What offices told the leader is in its memory alone. The run log has no entry with all that the publication needs, so the next leader completes the run again.

**Why it is not fixed.** The log would have to hold a prepared result, with its checkpoint and entities, through erasures and later runs. That was too large a change just before a release, and was not tried.

**Tried since.** The wait is now for the [run log's witnesses](../witnessing-the-run-log.md). Logging the publication first, and having it held afterwards, made the test pass. But no read is answered while a change is logged and not held, so the last result was closed for as long as the offices were away. It needs a log that applies an entry only once it is held, or runs that need no absent office.

**Test.** `UnheardRunsTest.norDoesANewLeader` is expected to fail.

Status: open
