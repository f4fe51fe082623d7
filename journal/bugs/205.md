# 205. Documented filters are refused by `pairs --new` and by exports

**Found by** the second tester of clients.

**How it showed.** `pairs --new --verdict none`, `export gone --max-size 2`, `export verdicts --office X` and `export findings --kind deed` exited 2.

**Cause.** Only plain pairs and worklists could be narrowed by cluster.

**Fix.** New pairs, verdicts and findings follow their cluster, and gone pairs the one that they had in the base run. Fixed findings are in no cluster, so they take only a rule and an office, and say so. A clerk cannot filter by verdict or assignee.

**Cost.** None.

**Test.** `FiltersTest`. It was not run against the old code. The tester's script exits 0.

Status: fixed
