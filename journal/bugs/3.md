# 3. No cluster is new after other rules were tried in a rerun

**Found by** the tester of stored state.

**How it showed.** The next night had a new pair and no new cluster, or every cluster was new.

**Cause.** A result from nothing took its generation and its records' ages from the last run, which lacked the rule.

**Fix.** A result from nothing takes them from the last night. Each rule's update names the result that it applies to.

**Tried or considered.** Naming that result by its own digest made runs hang on files of 0.3.0, whose logged digest is another. `ReleasedFilesTest` showed it.

**Cost.** It holds once every node is upgraded, since a voter of 0.4.0 knows one base only.

**Test.** `NewClustersTest`. `state_new_clusters_wrong_after_rules_were_tried` exits 0.

Status: fixed
