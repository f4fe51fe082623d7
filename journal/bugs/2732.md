# 2732. A result that waited for its notices held up all later runs

**Found by** reading the fix of [2347](2347.md), after three seeds of `OverlapSimulationTest` had timed out with a thread in that wait.

**How it showed.** Most offices that do not vote left after sending their part of a run. The run had no interim result, later nights did not begin, and no command published it.

**Cause.** The leader waited for the notices on the thread that drives all open runs.

**Fix.**

- Once the offices count as absent, the finished result is offered as the interim one.
- If a later run can go on, the waiting one is held, and the join passes over it until enough offices have heard of it. The leader remembers those across nights.
- `voter trust` excuses the runs that have all their cutoffs.

**Weighed.** Without notices, [2347](2347.md) returns. A notice before the result is built would leave longer for a power cut to close `latest`.

**Cost.** A held run's result is built again. At first the join also asked its offices again; see [2930](2930.md). The loss of a run that was published on trust may go unseen.

**Test.** All five cases of `UnheardRunsTest` failed before.

Status: fixed
