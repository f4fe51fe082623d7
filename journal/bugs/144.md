# 144. Answers with long tokens cannot be unpacked, and are asked for until the deadline

Found by: the tester of the core.

How it showed: pairs with a token of 220 KB, or of 16 KB while an office was away, hung the run.

Cause: a round was bounded in tokens, and text of over 16 MiB is refused by its reader.

Fix: the office gives the first token sets that fit, and the owner asks again for the rest. The layout is the same, and an answer is cut only near the size that 0.4.0 could not read.

Tried and failed: the first test passed without the fix, and failed only once its plan was learnt from other words.

Cost: none measured.

Test: `BoundedJoinTest`, which does not end without the fix. Both scripts exit 0.

Status: fixed
