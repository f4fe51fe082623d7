# 2441. A repeated load undoes a save of the same text

**Found by** the tester of the voters' fixes.

**How it showed.** A load was killed half way, a record was saved as it stood, and the same load then overwrote it with exit 0.

**Cause.** The repeat has the `after` of the first try and a new mark. Only the mark decided which touches it had seen (2207).

**Fix.** `WriteGuard` also bounds them by `after`, as it did for erasures. The case with no numbered write in between is 2442.

**Cost.** A repeat under other options also leaves the records that its first try saved unchanged, as it leaves those that it changed.

**Test.** `LoadGuardsTest.aRepeatedLoadKeepsWhatWasSavedAgainUnchanged`, seen to fail without the fix.

Status: fixed
