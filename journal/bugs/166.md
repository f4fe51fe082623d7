# 166. An office that was away while all voters were replaced is stranded

**Found by** the tester of the operator's tools.

**How it showed.** It refused the new leader for ever, and no run completed.

**Cause.** It took a new roster only from the voters that it knew.

**Fix.** If none of those answers as a member, it asks the member that is calling, the voters of its founding file, and three other members in ever rarer rounds.

**Tried or considered.** Believing any calling member at once would let one stolen office's key pose as a voter to all.

**Cost.** While no known voter answers an office, it believes another member's roster.

**Test.** `StaleRosterTest.anOfficeThatWasAwayWhileAllVotersWereReplacedFindsTheNewOnes`. It failed with the fix taken out. `operator_office_stranded_when_all_voters_were_replaced` exits 0.

Status: fixed
