# 226. The note of a file's bytes ignores the ids that they gave

**Found by** the tester of the fixes to the clients.

**How it showed.** A load without the prefix let a later one undo a correction, and two tables' equal `.deletes` files blocked each other.

**Cause.** One note served the same bytes under any ids.

**Fix.** Its digest covers the prefix, and for records the id's columns.

**Tried or considered.** The report also says that a deletion which is left out is counted among those that found no record. That message is unchanged; the load exits 9 and names the id.

**Cost.** None.

**Test.** `LoadGuardsTest.aLoadUnderAnotherPrefixDoesNotMakeAFileNewer`, not run without the fix. The tester's script exits 0.

Status: fixed
