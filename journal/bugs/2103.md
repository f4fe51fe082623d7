# 2103: Distinct records merge after an edit in their grown cluster

**Found by.** A tester of 46065827.

**How it showed.** Three records were judged distinct. Their cluster grew and was assigned, and the new record was edited. The next run merged the three.

**Cause.** The edit left the assignment pending. Any pending word on a cluster hid its parts, and only verdicts of distinct were settled before a publication.

**Fix.** Only a verdict that is known to hold can hide a distinct part from the entities: see `Precedence.separating`. All pending words on clusters are settled first.

**Cost.** A publication asks the offices about more records.

**Test.** `GrownClustersTest.anEditInAnAssignedClusterDoesNotHideItsDistinctPartFromTheEntities`, and `EffectiveVerdictsTest`.

Status: fixed
