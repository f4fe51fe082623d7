# 2311: A bar led a limited auditor to fewer pairs than it showed

**Found by** a tester of 46065827, in Chromium. A bar of 52 opened 15.

**Cause.** The charts count the whole run, and the list only the auditor's offices.

**Fix.** The captions say so. Counting within the auditor's offices would need a pass over their pairs for each view.

**Cost.** None.

**Test.** `FilterScopeTest`.

Status: fixed
