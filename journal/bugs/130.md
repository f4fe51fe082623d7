# 130. A change takes effect, and a restart of the voter leaves it out of the audit trail

**Found by** the tester of access.

**How it showed.** A new admin worked, and no trail named it.

**Cause.** The entry was written after the handler returned, up to 20 seconds after the commit.

**Fix.** `CallTrail` announces each admin's change and each enrolment before it runs, with the admin's body, and notes its answer afterwards. Readers get the answer in place of the announcement, or else the announcement, which has no `status`.

**Cost.** Two synced entries for each change.

**Test.** `CallTrailTest` and `AuditTrailTest`. They were not run against the old code. `access_change_missing_from_trail_after_restart` exits 0.

Status: fixed
