# 2145: An erasure after a leading owner's restart resends everything

**Found by.** A tester of 46065827. All other offices sent their signatures again.

**Cause.** The leader had its plan only in memory. After a restart, an erasure found no plan for the cell and cleared it.

**Fix.** `PlanCache` writes an offered plan when the node first works with it, as it does a fetched one.

**Cost.** One file on such a leader.

**Test.** `LeadingOwnerTest`.

Status: fixed
