# 3661. An office that leaves after a rename ends entities or holds up the run

- **Found by:** reading the change that stopped [publication waiting for every office](../findings-from-the-present.md).
- **How it showed:** An office renamed a column in one of its 101 named records, gave its part of the run and stopped. The record was not set aside, so nothing kept its entity. It is set aside if the office stays. With a rename large enough for [the office's alarm](../unread-columns.md), publication waited for the office instead.
- **Cause:** The leader asks why a record has lost its pairs only after the join (`UnreadRecords.newlyUnread`). It takes silence for an edit, unless the office has reported a lost column.
- **Fix:** None has been tried. To wait for every silent office is worse: offices that were never up together completed no run. Both halves would end if a silent office's records stayed undecided until it answers. The entities' manifest would then have to keep the earlier cutoff for that question, which changes a stored format.
- **Tests:** `UnreadRecordsTest.soItIsIfTheOfficeLeaves` and `norShouldItWaitThen`. A fix replaces `itDoesIfTheOfficeHasReportedALostColumn`, which demands the wait.

Status: open
