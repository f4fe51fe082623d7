# 2134: A small hub with several cells runs out of heap

**Found by.** A tester of 46065827.

**How it showed.** A hub with 128 MB exited after it took over six cells. It could join the same records as one cell.

**Cause.** `OwnerHeap.Share.partBytes` was the same however many cells a node had. A heap dump was full of the cells' undecided pairs and of the questions about them.

**Fix.** The rooms for indexes, pairs, token sets, answers and open findings are divided among the node's cells, and shrink when another arrives.

**Cost.** A node with several cells verifies in more, smaller rounds. Not timed.

**Test.** `SeveralCellsHeapTest`, which was marked as expected to fail. The tester's script and its control pass.

Status: fixed
