# 800: No run completes while long absences overlap

Status: fixed

**How it shows.** Of 1,250 offices, 13 were away on each night, two of them for three weeks. The first of those came back on night 22, and the first night's run needed nobody else.
After 30 nights no run had completed. Nothing was lost or wrong, and every night had an interim result.

**Cause.** An owner keeps, for each office that owes longer signatures, the first run to which they may matter. A join passes over a pair whose ends are both crowded, so it does not know whose partner a new row is.
It therefore lowered every waiting office's run to its own. A returning office's batch is of the first run that it missed, so that run came to wait for all offices that had left since. Each of the four steps can pass this on, for a further absence.

**Fix.** At rest, if such a wait holds up a run that every office has reached, the owner joins the unanswered rows with the crowded ones. Each office then waits from the first run in which one of those pairs is alive.
That misses none, since both ends of a pair that was passed over are crowded rows of that step, also at the head of a sliced cell. A row that arrives later lowers the runs again, as before.

**What else was considered.** Dating an unanswered row by its birth does nothing, since it is an old row with a new partner. Having every join report the pairs that it passes over would cost the square of each crowd.

**Cost.** One search of the crowded rows, only after a return that frees a run. Beyond 16 million pairs it stops, and the runs wait as before. No format has changed.

**Tests.** `LongAbsencesTest.aRunDoesNotWaitForAnOfficeThatOnlyALaterOneNeeds` fails without the search. `OverlappingRunsTest` did not notice a copy that frees every run, since few of its runs complete during an absence.
`RollingAbsencesTest` catches that copy at its first seed, and passed 100 seeds with the fix.
