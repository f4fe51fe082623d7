# 419. `load` saves part of a file that is rewritten while it looks for its office

**Found by** the tester of the clients.

**How it showed.** While `load` waited for a paused node, an export began anew. 401 of 1,000 rows were saved, the last with a cut value, and exit 0.

**Cause.** The fix of [402](402.md) still first read a file only once all addresses were known, and one of 16 threads was free.

**Fix.** Every file's size and time are taken as the load begins, and compared once the file has been read for the first time.

**Limit.** A load that begins on a file which is half written, and stays so until it is sent, cannot tell it from a short one.

**Cost.** A file that is replaced or touched while it waits for its turn is refused.

**Test.** `LoadGuardsTest.aFileThatIsRewrittenWhileItsOfficeIsSought...`, which fails without the fix. The tester's script exits 0, as does its control.

Status: fixed
