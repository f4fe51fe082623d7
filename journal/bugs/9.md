# 9. A changed cluster is not new after an accepted loss

**Found by** the tester of results.

**How it showed.** A lost write was made again with other text under its old sequence number, and its cluster was not new.

**Cause.** Records were matched by office, sequence number and id, across incarnations.

**Fix.** Records past the surviving sequence number of a loss that was accepted since the base are born anew.

**Cost.** A lost record that is written again unchanged is new too: the office cannot tell.

**Test.** `NewClustersTest.aRecordThatIsWrittenAgainAfterALossIsNew`. `results_changed_cluster_not_new_after_accepted_loss` exits 0.

Status: fixed
