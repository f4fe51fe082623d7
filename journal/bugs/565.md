# 565. After a node has lost both disks, `trail` exits 0 without its entries

**Found by** trying the fix of [411](411.md) on real processes.

**How it showed.** A record was read five times at its office. The office lost its machine, and was restored from a backup. `trail --office --id` then listed nothing, and exited 0. With one disk lost, which loses less, it exited 5.

**Cause.** Only the surviving copy could tell of a loss. Two empty disks look like a new node's.

**Fix.** Each trail has a random id, and the run log keeps the first one of each office. A node reports its id after each start and each new roster. If the voters know another, it appends a `GAP` entry, and then takes theirs. Voters that await a restore answer only after it, so those that were all lost learn of their own gaps from the backup.

**Tried or considered.** Inferring an earlier life from the office's logged position or branches. A run can log a new node's first cutoff before it checks in, and a voter without records has neither.

**Cost.** One call at each start and new roster, and one entry for each office. Nothing shows if both disks go back to a snapshot, or if the voters are lost too and founded anew without a backup. The gap is stated when the node first reaches a voter.

**Test.** `LostTrailTest`.

Status: fixed
