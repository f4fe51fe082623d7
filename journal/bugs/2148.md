# 2148. A token outlives an admin of another voter's file

**Found by** a tester of 46065827.

**How it showed.** An admin whom only one voter's `credentials.json` had made a token there, and was revoked. The token still enrolled an office.

**Cause.** The authority's node did not know the credential, and so checked nothing of it.

**Fix.** An invitation has the hash of the secret that was shown, and the voter that knows it. `Inviters` asks that voter at the enrolment. A stored invitation that names no secret is refused.
Refusing such an admin's invitation would have been shorter, but the manual lets any voter's admin invite.

**Cost.** That enrolment needs the inviting voter. Earlier tokens of such admins end with the upgrade of the authority's node, and until a voter is upgraded too, it can make no token. One new call.

**Test.** `InviterTest`. `EarlyEnrolmentTest` had invited under a credential that no file held, and now adds one.

Status: fixed
