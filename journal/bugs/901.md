# 901: Two first links at once keep only one note

Status: fixed

**How it shows.** Two auditors link the same records at the same moment. Both get status 200, and one note is gone. No release had this.

**Cause.** The voter looked for a colleague's link before it asked the offices, and then logged its own on no condition.

**Fix.** The entry names the version of the entities and the number of waiting links that its sender read. The log refuses it if the version has changed, or that link has. The sender then decides again, so the later auditor gets the usual 409. A withdrawal takes the same way.

**What else was considered.** A lock would cover only one voter.

**Tests.** `EntityApiTest.ofTwoFirstLinksAtOnceOneIsRefused`.
