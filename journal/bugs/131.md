# 131. A clerk's or limited auditor's refused calls are not in the audit trail

**Found by** the tester of access.

**How it showed.** Six calls got 403, and the trail had none.

**Cause.** Only the route's own check of the role was noted, and not what handlers refuse.

**Fix.** `CallTrail` surrounds every call of a known credential, and notes each 401 and 403, whether it is an answer, an exception or a broken body. It leaves the body out, which may hold a note.

**Cost.** A program that goes on with an expired credential adds an entry for each call.

**Test.** `TrailOfEveryCallTest`, which failed before the fix, and `CallTrailTest`. `access_refusals_missing_from_trail` exits 0.

Status: fixed
