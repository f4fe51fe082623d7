# 138. One large cluster ends voter after voter; an owner that is short of heap loops likewise

Found by: the tester of known bugs.

How it showed: 600,000 near-copies on voters with 80 MB, and 1.5 million signatures on an owner with 48 MB.

Cause: as in bug 137. The owner ran out while it decoded one batch, which an office sizes by its own heap.

Fix: members count in `HeapBudget`. Every voter checks the touched clusters against its own heap before it builds a segment, so a smaller follower refuses. An owner refuses a batch that outgrows half of its spare heap, and reports that.

Cost: a run with such an owner waits until the cell moves. An owner's undecided whole token sets, a very large page of groups, and the posting protocol's owners are still not bounded in bytes.

Test: `BoundedJoinTest`, which fails without the fix, and `SignatureCodesTest`. The script exits 0. An owner with 48 MB gave no exit in 80 s, and logged the reason.

Status: fixed
