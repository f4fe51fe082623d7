# 2286. A load under other ids lets the old file undo a correction

**Found by** the tester of the fixes to load and sync.

**How it showed.** A file was loaded, corrected, and loaded with `--strip-zeros id`. Its packed copy then undid the correction, with exit 0.

**Cause.** The middle load shared notes with the first, and moved them past a correction of an id that it never looked at.

**Fix.** `LoadHistory` tells notes that only loads of the same ids share from the others, and asks those first. A load moves one of the others only past its own writes.

**Tried or considered.** Never moving shared notes. A third load under better options would then take the second for a correction.

**Cost.** See [2285](2285.md).

**Test.** `OldFileTest.aLoadUnderOtherIdsDoesNotMakeItNew`.

Status: fixed
