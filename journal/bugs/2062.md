# 2062. An old file that is sorted and gets another option undoes corrections

**Found by** a tester of 46065827.

**How it showed.** The load exited 0, undid a correction, and brought back a deleted record.

**Cause.** One digest was of the bytes, and one of the records after the options. Each outlasted only one of the two changes.

**Fix.** `RowsDigest` adds one of the rows in any order, before any option changes a cell or leaves out a column. Without such options it equals the old digest, so those loads of earlier releases are recognised too.

**Cost.** One more reading of a file that has such options, and a fourth note for it. Rows that were read as other text, as under another encoding, count as an edited file once they are sorted.

**Test.** `OldFileTest`.

Status: fixed
