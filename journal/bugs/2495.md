# 2495. Any role could write to the run log

**Found by** a tester of 46065827, as a lead.

**How it showed.** A clerk's 200 refused calls of `POST /v1/me/renewal` or `POST /v1/exports`, each marked as a retry, made 200 entries. Those push out the remembered calls.

**Cause.** Every call but a `GET` logged its retry before its handler ran.

**Fix.** Searches, exports and self-renewals log none, since they submit no entry at the node that they reach.

**Cost.** None.

**Test.** `TrailOfEveryCallTest.aRoleThatMayChangeNothingCannotFillTheRunLogWithRetries` failed before the fix.

Status: fixed
