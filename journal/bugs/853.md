# 853: A limited auditor's feed does not give their next export

Status: fixed

**How it shows.** Their export named other offices' partners, of which their feed never told. A copy kept by the feed missed new partners, and kept the ids of erased ones for good. No release had this.

**Fix.** The export has only their own offices' records too. `entities` and `entities show` still name the partners.

**What else was considered.** Telling of partners in the feed. Which ones an auditor may see depends on each run's pairs, and changes without any change to the entity, so it would take a feed for each set of offices.

**Tests.** `EntityApiTest.aLimitedAuditorsFeedGivesTheirExport`.
