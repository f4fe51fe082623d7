# 177. An office's wait starts again with each run

**Found by** the tester of access.

**How it showed.** `nearjoin_awaited_seconds` fell from 60 to 14 when a second run began.

**Cause.** Each attempt had its own record of who is awaited.

**Fix.** An attempt takes over the last one's times.

**Cost.** None. A new leader still starts them again.

**Test.** `RunsTest.aWaitGoesOnWhenAnotherRunBegins`, which fails without the fix. `access_long_wait_forgotten_at_the_next_run` exits 0.

Status: fixed
