# 156. While an owner's link is silent, each new run puts off the interim result

**Found by** the tester of histories.

**How it showed.** With a run asked for every 20 s, there was no interim result after 150 s.

**Cause.** A queued run began as soon as an office was awaited. Its attempt had to wait a whole patience for the silent owner again.

**Fix.** A queued run waits until the attempt has offered an interim result, or for three patiences (`RunPacing`). Runs that are queued together wait once.

**Considered.** Carrying the silence from attempt to attempt would not help requests that come faster than an interim result can be made.

**Cost.** While an office is away, a run that follows another closely has its cutoff up to 90 s later.

**Test.** `RunPacingTest`, and `QueuedRunsTest` on a whole cluster with a silent owner. Each test fails with the fix taken out. The tester's script exits 0.

Status: fixed
