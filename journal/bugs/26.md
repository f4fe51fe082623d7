# 26. Damage to the last writes passed for a torn write after a power cut

- **Found by:** the design of the record store, which named the gap.
- **How it showed:** Not seen on real processes. It takes a power cut, and then damage to the last frame of both copies.
- **Cause:** The mark that tells damage from a torn write was not synced, so it could lag.
- **Fix:** Both marks are synced, side by side, after the logs and before the acknowledgement. If a disk refuses its mark, the write is still acknowledged, since it is on both copies and a mark must never lead.
- **Tried and failed / wrong guesses:** Syncing the mark together with the log would save the wait, but it could then lead, and a torn write would stop the node.
- **Cost:** A second sync for each commit; [the figures](../lodging-positions.md#cost) include it.
- **Test:** `RecoveryTest.afterAPowerCutDamageToTheLastWrite…`. The test fails with the fix taken out. The mark now also catches a log that is not synced, so `CheckerBitesTest` cuts both syncs to show a lost write.
- **Script:** None.

Status: fixed
