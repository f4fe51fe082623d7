# 304. One damaged copy of an invitation blocks an office's enrolment

**Found by** the tester of the fixes to writes and erasure.

**How it showed.** With the mirror's copy emptied, `enrol` and a new `office invite` both exited 7.

**Cause.** The second copy of [123](123.md) had to be readable too.

**Fix.** A damaged copy counts as a missing one, and the next write replaces it.

**Cost.** A used token returns if one disk goes back and the other's copy is damaged.

**Test.** `EnrolmentTest.oneIntactCopyOfAnInvitationIsEnough`. The test fails with the fix taken out. The tester's script exits 0.

Status: fixed
