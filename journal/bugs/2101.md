# 2101: A conflict loses its path after an erasure

**Found by.** A tester of 46065827.

**How it showed.** After a third record of an entity was erased, the entity was in conflict with no path, and in no conflict for limited auditors.

**Cause.** A table keeps its verdicts in the numbers of the result's segments. An erasure moves the rest of a cluster into a new segment, for which the table had none.

**Fix.** The erasure of the entities works out that segment, and stores the same verdicts in its numbers. A conflict whose only path led through the erased record is no longer shown to anyone.

**Considered.** Reading the present verdicts instead would show ones that came after the run, and miss a cluster's that the erasure has ended.

**Cost.** A result with such a cluster is amended twice, once in memory. Kept runs that an earlier release's erasure has changed are not mended, and age out.

**Test.** `EntityApiTest.aConflictKeepsItsPathWhenAnotherOfItsRecordsIsErased`.

Status: fixed
