# 2130: A voter exits when several clients open a large entity

**Found by.** A tester of 46065827.

**How it showed.** Twelve calls for an entity of 150,000 records ended a voter of 256 MB with `OutOfMemoryError`.

**Cause.** Each call built the entity's graph, and compared only its own size with the heap.

**Fix.** A graph of more than a thousandth of the heap needs a turn, which the making of a table takes too. It is asked for before the memory is taken.

**Considered.** Reserving by the entity's size would miss a small entity within a large distinct cluster.

**Cost.** Large entities are shown one at a time. A call that has waited five seconds gets 503.

**Test.** `EntityApiTest.aLargeGraphIsRefusedWhileAnotherIsOnTheHeap`.

Status: fixed
