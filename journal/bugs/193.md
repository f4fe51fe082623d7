# 193. A file that was swapped by renaming during `load` was sent unchecked

- **Found by:** a later tester of clients.
- **How it showed:** Another table replaced the first.
- **Cause:** That of bug 86.
- **Fix:** That of bug 86.
- **Cost:** The load stops, and must be repeated.
- **Test:** `DamagedFilesTest`. Not run on the old code.
- **Script:** The tester's script exits 0.

Status: fixed
