# 2621: An erasure missed a link that only the run log had

**Found by.** A reader of the fix of [2112](2112.md), as a lead.

**How it showed.** A linked record was unknown at its office, as after a loss, and the entities were given up too. Its erasure left the link and its note.

**Cause.** `EntityEraser.knows` read the tables and the waiting links, but not the run log's copy. It also passed over a lost table, whose other files may name the record.

**Fix.** It reads the copy, and takes a lost table to have any id.

**Cost.** While a table is lost, erasing a mistyped id costs a resend too, and exits 5.

**Test.** `EntityFaultsTest.anErasureFindsALinkThatOnlyTheRunLogHas` failed before the fix. `noErasureIsCompleteWhileALostTableMayNameItsRecord` came with it.

Status: fixed
