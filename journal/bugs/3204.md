# 3204, 3502. A pair is distinct under one rule and duplicate under another

**How it showed.** The entity split, a clerk was told to delete a record, and no conflict showed. *Judge all* under one rule confirmed a pair that was judged distinct under another.

**Cause.** Verdicts were kept apart by rule, while entities and clerks go by records.

**Fix.** [One verdict for two records](../one-verdict-for-two-records.md). Stored ones that disagree are in conflict.

**Test.** `RuleVerdictsTest`, and `SeveralRulesModelTest`, which holds all readers to one answer for each pair under random verdicts.

Status: fixed
