# 2104: Exports lose a verdict once its cluster has grown

**Found by.** A tester of 46065827.

**How it showed.** The worklist and `partners` showed judged pairs as unjudged, and the export of verdicts had no row, while findings and entities still went by the verdict.

**Cause.** Each reader had its own rule for which verdict counts, and most knew only pairs and whole clusters.

**Fix.** `Precedence` gives a pair's effective verdict and its source, on sets of records. The readers' own rules are gone. The API adds `inherited` to a pair and `parts` to a cluster, and the export has a row for each part.

**Cost.** The export of verdicts has the new column `subject`, before `rule`. Each voter builds its index of verdicts anew once.

**Test.** `EffectiveVerdictsTest` holds the readers to a model by pairs over seeded histories. `GrownClustersTest` had asserted that the row is missing, and now asserts its content.

Status: fixed
