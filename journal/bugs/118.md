# 118. An erased note stays in every voter's run log

**Found by** the check of the known issues.

**How it showed.** After exit 0 the note was in a log file of each voter, also after the next snapshot.

**Cause.** Verdicts pass through the run log, and Ratis purges only full files, some way behind a snapshot.

**Fix.** Each voter's sweep logs empty entries until the old files can go, takes a snapshot, and checks its folder. The leader no longer logs a verdict on a result that is gone. The receipt names logs that a voter has set aside.

**Tried or considered.** A time limit on the filling would never be met on a thin link, so it goes on while entries commit. The tests' search of files had not opened zlib streams or base64, so it could not have seen a note there.

**Cost.** By arithmetic, up to about 230 empty entries and one snapshot on each voter for an erasure.

**Test.** `EraserTest.whatIsAwayIsNamedAndARepeatFinishesTheJob`, and the fault tests now search the run logs. `known_S1_erased_notes_stay_in_the_run_log` exits 0.

Status: fixed
