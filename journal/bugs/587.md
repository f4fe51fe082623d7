# 587. A healthy office was stopped for a loss after the upgrade

- **Found by:** reading the check of an office's history, and then real processes. It was never released.
- **How it showed:** Under 0.5.0 a cluster's voters had once started empty, with no backup. Three nights after the upgrade an office refused all writes and cutoffs: its records had "ended before write 2 when the voters started empty".
- **Cause:** Such an office keeps a note of 0.5.0, by which it doubts any compacted position without a branch. That is meant for a restored run log.
  But its position at the upgrade has no branch either, and its spare witness keeps that one for as long as it gets no report. The first compaction past it made it a loss.
- **Fix:** The note is applied only to the run log's positions. Witnesses began after the upgrade, so they know no write from before the voters started empty.
- **What else was thought of:** Deleting the note at the upgrade. A backup of the former voters may still be restored, and only the note then shows a loss.
- **Cost:** None.
- **Test:** `LossFinderTest`.

Status: fixed
