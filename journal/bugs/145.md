# 145. A run never completes if one office's block members have over 64 MiB of text

Found by: the tester of leads.

How it showed: 440 members with a token of 256 KB each made an answer that could not be sent.

Cause: the answer was bounded in tokens.

Fix: `FittingPrefix` also bounds it by 6.4 MB of text, and the leader counts that text against its heap.

Cost: none, but such text is still slow to code.

Test: `BoundedJoinTest.aBlocksMembersArriveInAnswersOfBoundedText` counts the answers for 20 MB of text. The script exits 0, after 364 s of its 420 on a busy machine.

Status: fixed
