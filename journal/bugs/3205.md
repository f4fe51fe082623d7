# 3205, 3503. A record is counted once for each rule

**How it showed.** An office of 12,645 records had 49,724 open. A look-up under four rules gave each record four times.

**Cause.** A result numbers a record anew under each rule, and the counts and lists went by those numbers.

**Fix.** Progress, findings, look-ups, searches, partners and the export of verdicts go by office and id. So do the findings of an interim result that has a record in two versions.

**Test.** `RuleVerdictsTest.everyCountIsOfRecords` and `judgeAllAndTheExportHaveAPairOnce`.

Status: fixed
