# 56. History names the wrong person and time for an assignment; a key signs a colleague's note

**Found by** the tester of the review page.

**How it showed.** An assignment showed the judge's name and time, its removal read "withdrawn", and X saved a colleague's note under the new name.

**Cause.** An assignment was stored as a new copy of the verdict. The form filled its fields with whatever verdict stood.

**Fix.** An assignment is an event of its own kind, with its own author and time. The form shows a colleague's words beside its fields, never in them.

**Cost.** Assignments that 0.4.0 stored keep the author that it gave them.

**Test.** `VerdictKeepingTest` and `TwoAuditorsTest`; the second fails on the old page, at an earlier step. There is no script.

Status: fixed
