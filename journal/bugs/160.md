# 160. A shortage of descriptors gives the wrong exit code, and an `Error` silently ends a background task

Found by: the tester of known bugs.

How it showed: exits 1 and 2 at a start, and tasks that ended while their node lived.

Cause: layers wrapped the shortage as bad input, and `BackgroundTask` caught only exceptions.

Fix: a shortage anywhere among the causes is exit 8. A task retries after an `Error`. A class that cannot be loaded stays so, and ends the node with exit 8, from any thread.

Cost: the shortage is known by the system's English message.

Test: `FailuresTest`, which fails without the fix, and `BackgroundTaskTest`. The script exits 0.

Status: fixed
