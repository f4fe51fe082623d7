# 855: A malformed answer makes the webhook repeat every second, unseen

Status: fixed

**How it shows.** A receiver answers with `Content-Length: x`. It got 11 posts in 12 s, and `nearjoin webhook` named no problem. No release had this.

**Cause.** The HTTP client throws `IllegalArgumentException` for that, and only `IOException` counted as a failed attempt.

**Fix.** It counts as one too.

**Tests.** `WebhookTest.aMalformedAnswerIsAFailureLikeAnyOther`.
