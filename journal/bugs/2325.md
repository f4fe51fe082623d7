# 2325: Errors spoke past their readers

**Found by** a tester of 46065827, in Chromium. A mistyped secret was told of expiry. Checkers read “cell 0” and “Unexpected end of JSON input”.

**Cause.** The page passed on the node's and the browser's terms.

**Fix.** The refusal names mistyping, a missing cell reads as “any office”, and bad JSON has a sentence of its own.

**Cost.** None.

**Test.** `CheckPageTest`, except for the wording of a missing cell.

Status: fixed
