# 29. A salvage left an erased record alive

- **Found by:** the tester of the operator's tools.
- **How it showed:** After `restore --salvage`, the office counted one record more than it could list, and no run completed.
- **Cause:** An erasure blanks a version, and only the later deletion makes it dead. The salvage cut that off.
- **Fix:** A salvage scans the live versions, appends a deletion for each that is blank, and sums the data bytes anew (`ErasedVersions`). Running it again mends a store that 0.4.0 left so, or whose salvage was killed at its very end.
- **Tried and failed / wrong guesses:** Doing this at each start would unpack the whole log every time.
- **Cost:** A salvage reads the log once more.
- **Test:** `ErasureTest.aSalvageThatCutsTheDeletionOff…`. Seen to fail without the fix.
- **Script:** Holds.

Status: fixed
