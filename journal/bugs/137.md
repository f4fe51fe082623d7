# 137. A run with too many pairs ends leader after leader

Found by: the tester of known bugs.

How it showed: 900,000 pairs on voters with 80 MB: six exits, and the run still open.

Cause: the launcher exits on any `OutOfMemoryError`, so the catch that should fail the run never ran, and nothing counted the pairs.

Fix: `HeapBudget` counts pairs, members, long ids and long tokens as they reach the leader, and fails the run with the heap that it needs. Segments are sized by the leader's heap. The posting protocol checks its counts before it merges and names them.

Tried and failed: a test with a real small heap took 44 s, so it gives the leader a small budget instead.

Cost: the budget is the documented 290 bytes a pair, so a run whose pairs share many records may be refused although it would have fitted. The figure in the message is a lower bound, since counting stops at once.

Test: `BoundedJoinTest`, which fails without the fix. The check under the posting protocol has no test. The script exits 0.

Status: fixed
