# 2470: A rewritten record joins an entity before its erased id leaves another

**Found by.** A reader of 46065827, as a lead.

**How it showed.** In 3 of 60 seeds, a reader of the feed had one id in two entities at once.

**Cause.** An erased id is blank in its entity, so nothing put that entity and the new record into one batch.

**Fix.** Entities with an erased record go into the first batch.

**Cost.** During an upgrade, a voter of the other release may copy the table instead of making it.

**Test.** `EntityNightsTest` checks this after each change. Its seed 34 failed before the fix.

**What remains.** If those entities of one night fill several batches, an id can still join one before it leaves another. One batch for all would give up the bound on the heap. `EntityNightsTest.alsoIfThoseEntitiesFillSeveralBatches` shows it with batches of 3 KB. The same nights pass with 1 MiB.

Status: open
