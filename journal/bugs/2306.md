# 2306: A check said “No partner” when nothing was compared

**Found by** a tester of 46065827, in Chromium. A filed deed's text without `kind` had no partner under a rule for deeds. By the code, the API called that answer whole, and `check` exited 0.

**Cause.** A rule under which a draft has no token gave the same empty answer as a search that found nothing.

**Fix.** Each such rule is listed under `skipped`, with the fields that it needs. If all are, `compared` and `whole` are false, the form says so, and `check` exits 2. These are not listed under `missing`, which means that asking later helps. A value that is mistyped as another real value is still compared as it stands.

**Cost.** Two new fields in the answer. A file with a record that no rule covers no longer exits 0.

**Test.** `CheckPageTest` and `CheckCommandTest`. `HttpChecks` holds `whole` to the new field.

Status: fixed
