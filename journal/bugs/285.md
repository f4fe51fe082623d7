# 285. An old file, loaded without its `.deletes`, revives a withdrawn record

**Found by** the last tester of the clients.

**How it showed.** A record was in both files. The first file alone then wrote it, with exit 0.

**Cause.** A withdrawn record is never written, so the office's sequence number showed no change since the load, and the comparison was skipped.

**Fix.** In that case the file is still compared, for records that it would add.

**Cost.** One more reading when a load is repeated. Under other options the file's content is new to the office, which has never held that record, and saves it.

**Test.** `LoadGuardsTest.aFileDoesNotBringBack...`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
