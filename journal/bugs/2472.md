# 2472: A link stays active on a deleted record

**Found by.** It was admitted in the manual of 46065827.

**How it showed.** An office deleted a linked record, and fell silent after its part in the run. The link stayed active, so the run's entity had the record.

**Cause.** Without an answer, a link stayed as it was.

**Fix.** The run waits for that answer if the link is active and the office has written since the last entities.

**Cost.** Such an office can delay a run during its publication, as in any earlier phase.

**Test.** `SilentOfficeTest.aLinkDoesNotStayActiveOnARecordThatItMayHaveDeleted` failed before the fix.

Status: fixed
