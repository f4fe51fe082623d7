# 2046. A MariaDB commit that fills a log file and waits for its replica is lost

**Found by** a tester of 46065827.

**How it showed.** Its changes never arrived, and every pass exited 0.

**Cause.** MariaDB rotates before it waits, and the snapshot's place is then the start of the new file, past the commit.

**Fix.** A place counts only if its file has a transaction before it, or a checkpoint that names the file itself. Until then the pass keeps its old position, or has none. An offset beyond the end of its file is taken for the start.

**Tried or considered.** Always keeping the old position at a file's start. A full pass has none to keep, and an idle server would purge its file.

**Cost.** Two more short queries a pass, and a wait of up to 4 s just after a rotation.

**Test.** `FollowMariaDbTest.aWaitingCommitThatFillsItsFileIsNotPassedOver`.

Status: fixed
