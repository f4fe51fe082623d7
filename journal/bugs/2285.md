# 2285. An old file that is packed and read with `--escapes` undoes corrections

**Found by** the tester of the fixes to load and sync.

**How it showed.** The load exited 0, undid a correction, and brought back a deleted record.

**Cause.** Packing changed the digest of bytes. The other digests were of parsed rows, which any option of the reader may change.

**Fix.** `LinesDigest` takes the unpacked lines in any order, without decoding them. It replaces the digest of bytes, which is still looked up for earlier releases' loads.

**Tried or considered.** Parsing once more under default options. A file that needs its options cannot be read so.

**Cost.** Two more readings of each file, one for its lines and one for its ids ([2286](2286.md)), and up to five notes. Not measured. An earlier release noted no lines, so its loads are recognised only as before. A file that is both converted to another encoding and read as other text counts as edited.

**Test.** `OldFileTest.packedSortedAndReadAsOtherTextItUndoesNothing`.

Status: fixed
