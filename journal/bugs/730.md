# 730. The leader's scratch files only grew while runs overlapped

- **Found by:** reading [streamed publication](../streamed-publication.md), before its release. It was not seen on processes.
- **How it would show:** Where some office is always away, a run is always open. The leader then kept every night's findings and ids, and counted the small files against its heap, until a run failed with `OVER_LIMIT`.
- **Cause:** The files were released only by a run that left no other open.
- **Fix:** After each published run, the ids that are still needed move to new files, and the old ones are released.
- **Cost:** One copy of those ids a night.
- **Test:** `AccountsTest`.

Status: fixed
