# 120. `erase` overlooked set-aside folders

- **Found by:** the tester of results.
- **How it showed:** After `restore --replace`, erasing a record that only the set-aside log held exited 0.
- **Cause:** An id that neither the live store nor the voters knew skipped every step, also the search for old files. Run logs that were set aside were never named.
- **Fix:** For such an id, the office and every voter are asked for their old files (`ErasureCalls.OLD_FILES`). If the office has any, or has accepted a loss since the last run, the whole erasure is done, since owners may hold the record's tokens. So it is while a node of 0.4.0 remains.
- **Tried and failed / wrong guesses:** The voters' sweep already names folders, but cannot run while a run is open, and a mistyped id must not fail one.
- **Cost:** A mistyped id costs a call to each voter, and exits 5 while one is away. In the three cases above it fails open runs.
- **Test:** `EraserTest.oldFilesAreNamedAlthoughNothingElseKnowsTheId`. Not run without the fix.
- **Script:** Holds.

Status: fixed
