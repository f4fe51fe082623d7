# 2564. An office that resumes from a snapshot of its memory goes unseen while its witnesses are away

**Found by** reading the code. We could copy no machine's memory.

**How it shows.** Each witness of the lost writes is absent or has gone back too. The office gives a cutoff without those writes, and the run can complete. A witness that is resumed likewise counts as caught up.

**Cause.** A process that has once passed a complete reading stands in for absent witnesses, since it is not on old disks. A snapshot of its memory keeps that belief.

**Fix.** To all who answer, such an office looks like one that was paused and lost nothing, so a fix must refuse both. A process that finds a gap of ten seconds on its clock [loses that standing](../an-office-catches-up.md#a-pause-counts-as-a-start), as an office and as a witness.
A machine whose clock goes on from the snapshot has the same memory and inputs as one that never stopped. That is in the manual's fault model.

**Test.** `WitnessCheckTest.aCopyThatTakesOverOrIsResumed...`, and the two on standing still in `CatchingUpTest`. They move a clock, and copy no memory. They replace a test which demanded that no process ever stand in.

Status: fixed
