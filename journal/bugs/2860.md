# 2860. After a restore is undone, an old file undoes corrections and deletions

**Found by** the tester of the operator's tools, on 03db51f4.

**How it showed.** After `restore --replace`, a start, and the runbook's undoing, every record was back. Loading a file from after the backup again exited 0, overwrote a correction and brought back a deleted record.

**Cause.** A start on the shorter store drops the notes of loads past its end, on both disks. The folder that a restore sets aside held only logs and marks.

**Fix.** It also holds that disk's register, as `sources.kept`. The runbook's copy puts it beside the log. The next start takes its notes of loads before any others, since those were made on a history that is given up, and deletes it.

**Considered.** Keeping the notes past the store's end. New writes take those numbers again, and the notes would then hide them.

**Cost.** One more file in each such folder. A folder that an earlier release set aside lacks it.

**Test.** `SourceRegisterTest.undoingARestoreBringsBackTheNotesOfLoads`.

Status: fixed
