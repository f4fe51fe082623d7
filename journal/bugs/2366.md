# 2366: The alert ResultOld cannot fire before a first complete run

**Found by.** A tester of 46065827, in the rules.

**Cause.** It compares a timestamp that only a complete run creates.

**Fix.** It also fires after 36 hours without that timestamp.

**Test.** A case in `deploy/alerts-test.yml`.

Status: fixed
