# 2510: A limited auditor can test a foreign id by a link

**Found by.** A tester of 46065827.

**How it shows.** A link from the auditor's own record to any id at another office is saved if that office has the id, and gets 404 otherwise.

**Cause.** `EntityLinks.put` checks only that one end is within the auditor's offices.

**What was tried.** We refused, with one 403, every foreign end that the auditor's pairs and links did not show already. That closed the leak, but ended a released use, which `EntitiesPageTest.aLimitedAuditorLinksAnotherOfficesRecordToTheirOwn` holds us to. So we undid it.
Accepting such links unchecked would only delay the answer, since the next run makes each one active or dormant.

**Test.** `EntityApiTest.aLimitedAuditorLinksOnlyToRecordsThatTheySee`, which is expected to fail.

Status: open
