# 260. `trail` ignores `--patience`

**Found by** the last tester of the clients.

**How it showed.** With one office paused, `--patience 3s` took 63 s.

**Cause.** Its single try of each node had the default silence.

**Fix.** A single try takes its silence from the command's patience.

**Test.** `SilenceWatchTest.aFrozenNodeUsesUpThePatience`. The tester's script exits 0. The script failed before the fix; the test was not run without it.

Status: fixed
