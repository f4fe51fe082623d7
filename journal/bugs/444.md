# 444. After a change of rules, an interim result lacks an absent office's published pairs

**Found by** the tester of the core, in a recorded history.

**How it shows.** The rules changed, and an office was away in the next run. The interim result lacked about 8,000 published pairs of unchanged records. It was labelled incomplete, and the complete run was exact.

**Cause.** A changed rule starts from nothing, and an interim result has only pairs that were verified under the run's own rules.

**Fix.** If a published rule gives every pair the score that the new one does, so that only the name or threshold differs, the interim result takes its pairs that have an end in an absent office and reach the new threshold (`FormerRule`). That office is then as of the last complete run, as after any other night.

A score under other fields, another tokeniser or other coverage needs the absent office's records, and showing the old one would break the promise of exact scores. For those rules, and for a lowered threshold, the label now says that even old pairs may be missing (`rules_afresh`).

**Considered.** Treating the former rule's result as the base, with every office afresh. Its blocks are counted under the old threshold, so the whole result would have been rebuilt for each interim one.

**Cost.** None on the wire. Pairs from blocks are listed, up to a million.

**Test.** `NewClustersTest.anAbsentOfficesPairsAreInTheInterimResultAfterAChangeOfRules`, which fails on 0.5.0, and the test after it.

Status: fixed
