# 200. A cluster of the old size with other records is not new

**Found by** the tester of the core.

**How it showed.** After `fields` changed, ten new pairs gave no new cluster.

**Cause.** Only the sizes of a record's old and new clusters were compared.

**Fix.** A cluster is old only if all its records come from one cluster.

**Cost.** Updates have a flag for it, which is set once every node is upgraded.

**Test.** `NewClustersTest.aClusterOfTheOldSizeWithOtherRecordsIsNew`. The tester's script exits 0.

Status: fixed
