# 206. A `kind` of over 64 characters is dropped from results without a word

**Found by** the second tester of the core.

**How it showed.** A filter by it exited 3.

**Cause.** `Ids.kindOf` turned a long kind into none.

**Fix.** It becomes its start and a hash, and a filter is shortened in the same way.

**Cost.** Runs of 0.4.0 still lack such kinds.

**Test.** `FiltersTest`. It was not run against the old code. The tester's script exits 0.

Status: fixed
