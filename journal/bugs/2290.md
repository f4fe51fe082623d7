# 2290. A conditional write undoes a deletion that is loaded a third time

**Found by** the tester of the fixes to load and sync.

**How it showed.** The load confirmed the deletion, and a write that had looked before it got 200.

**Cause.** `load` sent the file's first load as `after`, so the office took it for a retry and logged nothing.

**Fix.** If a file of deletions was loaded in full before, and none of its ids has a record, `load` sends the position at which it began. Retries within one load are still logged once.

**Cost.** A sequence number and a tombstone for each id, at every load of the file.

**Test.** `OldFileTest.eachLoadOfDeletionsStopsAWriteThatLookedBeforeIt`.

Status: fixed
