# 60. The verdict form refuses falsely, goes stale, dies after Discard, or leaves a note behind

**Found by** the tester of the review page.

**How it showed.** An assignment made the next save fail; Discard left a dead form; a verdict from elsewhere never showed; Shift+D dropped a note; a lost answer read "not saved".

**Cause.** Assignments changed the revision. The form read its verdict once, and only failed drafts were listed.

**Fix.** Assignments leave the revision alone. A form reads its verdict again after Discard, a click on its row, or a return from another view. A draft whose form has gone is listed. After a lost answer the page asks the node, and says "may not be saved" if it cannot tell.

**Cost.** None.

**Test.** `TwoAuditorsTest`, which fails on the old page at an earlier step, and `VerdictFormTest`. There is no script.

Status: fixed
