# 54. Judge all judges clusters that were never shown

**Found by** the tester of the review page.

**How it showed.** A dialog headed "19 clusters" saved 88, after a colleague had assigned more.

**Cause.** The call named only the filters, and the node selected afresh.

**Fix.** A list of clusters has a `revision`, the serial number of the last verdict event that it reflects. `POST /v1/verdicts` takes it, and stops with 409 before any batch in which it would write to a cluster that has had an event since. Whether a cluster is selected depends only on the result and its own events, so no other can have entered the list. The check is part of the conditional append.

**Tried or considered.** A hash of the selected set would change with the call's own earlier steps, and with each colleague's verdict, and would miss a withdrawal in an unfiltered list.

**Cost.** In a list of over 3,000 clusters, earlier batches stay saved when a later one is refused. All of those were listed.

**Test.** `VerdictPreconditionsTest` and `TwoAuditorsTest`; the second fails on the old page, at an earlier step. There is no script.

Status: fixed
