# 2323: Judge all was offered where it could do nothing

**Found by** a tester of 46065827, in Chromium. Under the filter Unsure, it ended with “Saved for 0 clusters”.

**Cause.** It passes over clusters with a verdict, and that filter selects no others.

**Fix.** The button is absent under such filters.

**Cost.** None.

**Test.** `FilterScopeTest`.

Status: fixed
