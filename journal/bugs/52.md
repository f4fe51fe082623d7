# 52. A double click, or a second key, passes the refusal and replaces a colleague's verdict

**Found by** the tester of the review page.

**How it showed.** The first click was refused, and the second saved and removed the notice.

**Cause.** After a 409 the form adopted the rival's revision, so the same action meant "replace" the second time.

**Fix.** A save or withdrawal over a colleague's verdict, or over any verdict that changed since the draft began, needs a tick in *Replace*. The tick saves nothing by itself, and is cleared when the revision changes (`judgement.js`).

**Tried or considered.** A Replace button could appear under the second click of a double click.

**Cost.** One more click to overrule a colleague.

**Test.** `TwoAuditorsTest`, which fails on the old page. There is no script.

Status: fixed
