# 230. `voter restore --adopt` revokes the new authority's keys

**Found by** the tester of the operator's fixes. The fixes of [122](122.md) and [165](165.md) together made it, and no release had it.

**How it showed.** An office that the old cluster had once revoked was shut out of the new one.

**Cause.** The backup's ended generations were merged in, and a new authority counts from 0 again.

**Fix.** Another cluster's backup loses them before it is logged. An enrolment also takes the generation in the authority's folder, if emptied voters know a lower one.

**Cost.** None.

**Test.** `anotherAuthoritysGenerationsRevokeNothingHere`, not run against the old code. The tester's script exits 0.

Status: fixed
