# 2564. An office that resumes from a snapshot of its memory goes unseen while its witnesses are away

**Found by** reading the code. We could copy no machine's memory.

**How it shows.** Each witness of the lost writes is absent or has gone back too. The office gives a cutoff without those writes, and the run can complete. A witness that is resumed likewise counts as caught up.

**Cause.** A process that has once passed a complete reading stands in for absent witnesses, since it is not on old disks. A snapshot of its memory keeps that belief.

**Why it stays.** To all who answer, such an office looks like one that was paused and lost nothing. So a fix must refuse both.
A complete reading before publication would do that. But where one witness is needed, no run would then complete, and no stand-in take over, while any witness is down. We did not build it.

**Test.** The second in `UnseenRollbacksTest` is expected to fail. It shows the decision, and no whole run.

Status: open
