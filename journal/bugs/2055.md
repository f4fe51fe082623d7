# 2055. The log that an open transaction pins does not show

**Found by** a tester of 46065827.

**How it showed.** The slot kept 96 MB, and the metric said 1,568 bytes.

**Cause.** The lag was the distance from the last position.

**Fix.** It is the distance from the slot's `restart_lsn`.

**Cost.** The figure is higher in healthy use too, since the server moves that place late.

**Test.** `FollowPostgresContract.theLagHasWhatAnOpenTransactionMakesTheSlotKeep`.

Status: fixed
