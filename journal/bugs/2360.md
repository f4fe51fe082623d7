# 2360: A busy standby takes five minutes to take over

**Found by.** The tester of the manual, as a promise that had become weaker.

**Cause.** To spare a head that was only restarting, `Cells` waited five minutes for it while its standby was joining a cell of its own.

**Fix.** Such a head gets the longest usual wait, which is now 55 s.

**Cost.** A head that needs longer to restart loses its cell. The cell still goes back to it if its join has not begun.

**Test.** `StandbysTest.aBusyStandbyTakesOverWithinAMinute`, which failed before. `aHeadThatReturnsWhileItsStandbyIsBusyKeepsItsCell` now has longer ticks, since its head has 55 of them to restart in, and not 300.

Status: fixed
