# 188. An interim result lacks pairs of two offices that it does not name

**Found by** the tester of the core.

**How it showed.** While a third office was silent, a sixth of their new pairs was missing.

**Cause.** Records that should have one digest take turns. One waited for a partner whose office had not yet failed, while the owner already counted that office as awaited.

**Fix.** No record waits for an office that has fallen silent.

**Tried or considered.** Counting a silent office as away for all purposes would also fetch whole token sets whenever one link is slow.

**Cost.** A few more digests where an office is slow.

**Test.** `ManyCandidatesTest.aSilentOfficeDelaysNoPairOfTwoOthers`, which fails without the fix. The tester's script exits 0.

Status: fixed
