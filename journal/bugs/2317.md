# 2317: The wrong node did not point to the right one

**Found by** a tester of 46065827, in Chromium. A checker filled in a form that was then refused. A clerk was told of expiry and revocation.

**Cause.** The form never compared the node's office with the checker's, and the refusal named only two of its causes.

**Fix.** A checker is sent to their office's node, with no form. A node that does not know a credential cannot tell whose it is, so it says where each role signs in.

**Cost.** None.

**Test.** `CheckPageTest`.

Status: fixed
