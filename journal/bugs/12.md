# 12. Gone pairs cannot be filtered by a kind, rule or office whose pairs have all gone

**Found by** the testers of results and of earlier leads.

**How it showed.** `pairs --gone --kind lease` exited 3 after the last lease had gone.

**Cause.** The filters were checked against the run that lacks the pairs.

**Fix.** `PairListing.lost` applies them in the base run, and accepts them if they fit either run.

**Cost.** None.

**Test.** `FiltersTest`. It was not run against the old code. `results_gone_pairs_cannot_be_filtered` and `leads_gone_kind_404_unlike_last_release` exit 0.

Status: fixed
