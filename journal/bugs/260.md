# 260. `trail` ignores `--patience`

**Found by** the last tester of the clients.

**How it showed.** With one office paused, `--patience 3s` took 63 s.

**Cause.** Its single try of each node had the default silence.

**Fix.** A single try takes its silence from the command's patience.

**Cost.** A node that is slower than a short patience is reported as silent.

**Test.** `SilenceWatchTest.aFrozenNodeUsesUpThePatience`. The tester's script exits 0. The test fails with the fix taken out.

Status: fixed
