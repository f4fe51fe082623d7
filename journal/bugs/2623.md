# 2623: Findings vanished when the text of a void confirmation returned

**Found by.** The tester of clients.

**How it showed.** A confirmation was voided, and the cluster was confirmed anew after an edit. When the edit was undone, its records were in no list.

**Cause.** The void confirmation fitted the text again, and so passed for the last finding.

**Fix.** It yields to a newer confirmation that is not void, whose findings are reopened.

**Considered.** Letting the newer confirmation revive the older would confirm the very text that an auditor had called distinct.

**Cost.** None that was measured.

**Test.** `GrownClustersTest.aNewConfirmationIsReopenedWhenTheTextOfAVoidOneReturns` failed before the fix.

Status: fixed
