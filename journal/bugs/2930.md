# 2930. A held run needed its absent offices again

**Found by** the tester of the voters' fixes, with real processes. It came with the fix of [2732](2732.md).

**How it showed.** Run 2 was finished and waited for its notices. Once run 3 was asked for, neither a second office's return nor `voter trust` published it. The interim result fell from 6 pairs to 3.

**Cause.** The leader forgot its findings and ids as soon as the newest run was complete. A held run is built again, so every office with a new pair had to return.

**Fix.** The leader forgets them only once the run is published. The coordinator tells it so, since the driver may be stopped right after the publication.

**Weighed.** Keeping the built result would leave the next run's interim result without the new pairs.

**Cost.** Findings and scratch files stay through replication and the wait, as they did when a later run was open. `FewOfficesHeapTest` now holds them too, and passes in the same heap. A new leader has none of them; see [2931](2931.md).

**Test.** Both cases of `UnheardRunsTest.aHeldRunNeedsNothingMoreFromOfficesThatHaveLeft` failed before. The tester's steps now publish the run on real processes, on return and on trust.

Status: fixed
