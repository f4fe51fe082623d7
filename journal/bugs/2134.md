# 2134: A small hub with several cells runs out of heap

**Found by.** A tester of 46065827.

**How it showed.** A hub with 128 MB exited after it took over six cells. It could join the same records as one cell.

**Cause.** By the code, `OwnerHeap.Share.partBytes` is the same however many cells a node has. No heap dump confirms that this is what filled the heap.

**Fix.** None tried yet. The rooms should be divided among the cells, and shrink when another cell arrives. An `IndexCache` keeps the size that it was made with.

**Test.** `SeveralCellsHeapTest` is marked as expected to fail. It shows the likely cause, and not the exit: six cells are given 288 MB of a heap of 128 MB.

Status: open
