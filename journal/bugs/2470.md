# 2470: A rewritten record joined an entity before its erased id left another

**Found by.** A reader of 46065827, as a lead.

**How it showed.** In 3 of 60 seeds, a reader of the feed had one id in two entities at once.

**Cause.** An erased id is blank in its entity, so nothing put that entity and the new record into one batch. The feed went batch by batch.

**Fix.** The feed lists the departures of all of a run's batches before any arrival. Only an arrival can bring a record that had no entity. The manifest notes the first such run, so earlier cursors keep their meaning.

**Failed first.** Entities with an erased record went into the first batch, which was not enough once they filled several. One batch for all would have given up the bound on the heap.

**Cost.** It holds for runs from cluster version 4 on. A page of the feed opens all files of its run.

**Test.** `EntityNightsTest.alsoIfThoseEntitiesFillSeveralBatches` failed before the fix. `anUpgradeLeavesTheOrderOfEarlierChanges` guards the cursors.

Status: fixed
