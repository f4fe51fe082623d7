# 20. An office that restored voters have forgotten acknowledges writes

**Found by** the tester of the operator's tools.

**How it showed.** After `voter restore`, an office that had joined since the backup stayed ready. No run read it, and `status` did not name it.

**Cause.** The gate checked in only at a start. The voters refused its position as that of a stranger, and it only tried again.

**Fix.** A refused position leads to a check-in, and so do six hours without contact. The gate also looks at the roster. An outsider with writes that the voters never heard of checks in every 30 s, and `status` names it meanwhile.

**Tried or considered.** Letting it join by itself would let a retired one do so too. Since then, emptied voters find the newer roster, so in the script the office stays a member and its pair is found.

**Cost.** An office that cannot reach a voter still acknowledges writes. One that can does not, since it reports its position first. They stay in its store, and `office join` brings them into the runs.

**Test.** `OutsidersTest.anOfficeThatTheVotersHaveForgottenStopsUntilItIsJoinedAgain`, not run against the old code. `operator_office_that_joined_after_the_backup_is_left_out` exits 0.

Status: fixed
