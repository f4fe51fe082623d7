# 83. A forced pass erases the age limit

**Found by** the check of leads.

**How it showed.** Runs completed on a stale table.

**Cause.** Each good pass replaced the source's whole entry.

**Fix.** A pass that states no limit keeps the source's, or that of the one that it replaces.

**Cost.** A limit is lifted with `--forget`.

**Test.** `SourceRegisterTest.aPassThatStatesNoLimitKeepsTheLimit`. It fails without the fix. `leads_forced_pass_erases_the_age_limit` exits 0.

Status: fixed
