# 20. An office that restored voters have forgotten acknowledges writes

**Found by** the tester of the operator's tools.

**How it showed.** After `voter restore`, an office that had joined since the backup stayed ready. No run read it, and `status` did not name it.

**Cause.** The gate checked in only at a start. The voters refused its position as that of a stranger, and it only tried again.

**Fix.** A refused position leads to a check-in, and so do six hours without contact. The gate also looks at the roster. An outsider with writes that the voters never heard of checks in every 30 s, and `status` names it meanwhile.

**Tried or considered.** The restore cannot keep such an office, since no voter knows its address. Letting it join by itself would let a retired one do so too.

**Cost.** Writes before its next contact with a voter are acknowledged, as at any office that is cut off. They stay in its store, and `office join` brings them into the runs.

**Test.** `OutsidersTest.anOfficeThatTheVotersHaveForgottenStopsUntilItIsJoinedAgain`, not run against the old code. `operator_office_that_joined_after_the_backup_is_left_out` exits 0.

Status: fixed
