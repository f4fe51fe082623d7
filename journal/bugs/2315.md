# 2315: Filters seemed to apply where they did not

**Found by** a tester of 46065827, in Chromium. Under a rule, the Findings tab had 56 and its export 8. New pairs, gone pairs and the search ignored the rule, and a limited auditor was refused the export.

**Cause.** Each view chose by itself which filters of the address to use.

**Fix.** The tab and the export share one choice of office, and both cover all rules and say so. The exports of new and gone pairs say that they are unfiltered. A look-up clears the filters.

**Cost.** The page no longer exports one rule's findings. The file has a column for the rule, and the API still filters by it.

**Test.** `FilterScopeTest`.

Status: fixed
