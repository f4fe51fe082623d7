# 2510: A limited auditor could test a foreign id by a link or a comparison

**Found by.** A tester of 46065827. We found the comparison while fixing the link.

**How it showed.** A link from the auditor's own record to any id at another office was saved if that office had the id, and got 404 otherwise. A comparison told the same, and the two records' score too.

**Cause.** Both checked only that one of the two offices was the auditor's.

**Fix.** `ShownRecords` admits a foreign record only if one of the auditor's links has it, or one of their pairs in a kept or interim result. Any other gets the same 403, before its office is asked. Auditors cannot make checks, and their searches find only their own records.

**Earlier.** A first fix, of links alone, was undone because it ended that use. Accepting such links unchecked would only delay the answer, since the next run makes each one active or dormant.

**Cost.** A released use ends: an auditor of both offices must make the first link to any other foreign record, or compare it. The changelog says so.

**Test.** `EntityApiTest.aLimitedAuditorLinksOnlyToRecordsThatTheySee` and `norDoesAComparisonTellThemOfAnyOther` failed before the fix. `EntitiesPageTest` tries both sides in a browser.

Status: fixed
