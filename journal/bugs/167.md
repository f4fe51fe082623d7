# 167. An office that is moved during a run is never reached

**Found by** the tester of the operator's tools.

**How it showed.** The owner called the old address until the deadline.

**Cause.** Only cutoffs brought other members the roster.

**Fix.** A move is told to every member. An office whose call finds nobody also asks for the roster, at most once a minute.

**Cost.** A move sends every member the roster.

**Test.** Two tests in `StaleRosterTest`. Both failed with the fix taken out. `operator_office_moved_during_a_run_is_never_reached` exits 0.

Status: fixed
