# 2330. A second founding unseated the real voters

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** Three former voters lost all their files, and were founded while the others were down. The real voters then started, gave up their seats, and said that no run was complete.

**Cause.** A voter that reaches no other asks any member, and the second founding's roster had the higher version.

**Fix.** The roster says when it was founded as new. A node with an older roster ignores it unless most of its own voters vote there. Every run of the second founding needs all founders, so none completes.

**What remains.** The founding itself cannot be refused, since it looks like a first day. Its voters answer as the new cluster that the operator declared.

**Cost.** If the real voters are lost, only `found --anew` wins their members.

**Test.** `FormerVotersTest.andCompleteNoRunIfTheyAreFoundedThen` failed before.

Status: fixed
