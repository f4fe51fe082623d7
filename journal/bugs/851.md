# 851: A second link deletes a colleague's note

Status: fixed

**How it shows.** One auditor links two records, with a note. Another links the same two, or the first repeats the command without `--note`. Note and author are replaced without a word, and a link has no history. No release had this.

**Cause.** `PUT /v1/links` never looked for a present link.

**Fix.** A call that adds no new note answers with the present link. Another note on a colleague's link gets 409.

**What stays.** The check is not part of the log entry. Of two auditors who first link the same records at the same moment, the later one's note stays.

**Tests.** `EntityApiTest.aSecondLinkLosesNoNote`.
