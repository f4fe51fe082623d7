# 2510: A limited auditor could test a foreign id by a link

**Found by.** A tester of 46065827.

**How it showed.** A link from the auditor's own record to any id at another office was saved if that office had the id, and got 404 otherwise.

**Cause.** `EntityLinks.put` checked only that one end was within the auditor's offices.

**Fix.** A foreign end must be one that the auditor sees already: paired with a record of their offices in the latest run, or linked to one. Any other gets the same 403, before its office is asked.
Accepting such links unchecked would only delay the answer, since the next run makes each one active or dormant.

**Cost.** An auditor of both offices must make the first link to an unpaired foreign record.

**Test.** `EntityApiTest.aLimitedAuditorLinksOnlyToRecordsThatTheySee`, which failed before.

Status: fixed
