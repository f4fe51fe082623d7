# 17. A start or a plain restore deleted a diverged log

- **Found by:** the testers of the operator's tools, of stored state and of the leads.
- **How it showed:** An office took writes on a snapshot of its disks. When its log met a compacted one of the real history, it was deleted, with nothing set aside.
- **Cause:** `Ancestry` took an equal lineage for proof of an earlier state. Every snapshot and backup of a store has its lineage, and a compacted log no longer holds the running hashes before its horizon.
- **Fix:** A log of another generation is deleted only if the kept one passes through its last position, and any bytes that cannot be read are covered by a mark that it passes through too. If the two hold different versions under one number, or the other ends past the horizon, the start or restore is refused. In between, a start sets the log aside, and a plain restore refuses and names `--salvage`.
- **Tried and failed / wrong guesses:** Refusing every unproven log at a start would stop a node whose one disk is merely old, which must catch up. A proof for every case would need a hash for each commit for ever. An id for each start is smaller, but misses a machine that is put back with its memory.
- **Cost:** An old disk from before the last compaction leaves a `set-aside` folder, and needs room for that copy. Restoring a compacted backup over an older store needs `--salvage` or `--replace`.
- **Test:** `ForkedHistoryTest`. Seen to fail without the fix.
- **Script:** All three hold.

Status: fixed
