# 801. A write after 30 idle seconds waited half a second

- **How it showed:** Once a night of the benchmark of many offices lasted over 30 s, the next day's writes took 40 s instead of a few. All writers stood in the wait for their witnesses.
- **Cause:** Such a write first has the office's address checked, by a background task. That task took its pause between two steps after it was woken, however long it had been idle.
- **Fix:** Every background task pauses first, and then waits to be woken. Steps are as far apart as before.
- **Tests:** `BackgroundTaskTest.itPausesBeforeItWaitsToBeWoken`.

Status: fixed
