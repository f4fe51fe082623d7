# 46. A record is both fixed and confirmed

Found by: the tester of results.

How it showed: One of its two confirmed partners was deleted.

Cause: Each verdict was looked at alone.

Fix: `FormerFindings` lists a record as fixed only if no confirmation of it stands or is pending, and it matches none of its former partners.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`. The first of these failed when the fix was taken out of a copy: standing confirmations ignored.

Script: exit 0 on the fix.

Status: fixed
