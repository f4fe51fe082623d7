# 2490. A cut-off node honoured a revoked credential without end

**Found by** the manual's own small print, and seen once by a tester of 46065827.

**How it showed.** An office without a link showed its records to a revoked writer.

**Cause.** Its copy of the credentials never expired.

**Fix.** The copy has a lease of 7 days, which only an answer from a quorum renews. Its start is on disk, so a restart begins no new term. A voter's own log is under the same lease.

**Wrong guess.** A witness's answer first renewed the lease too. But a voter that is cut off together with the office would then keep it alive.

**Cost.** After 6 to 7 days without a quorum, a node serves only the credentials in its own file. That also stops an office that writes alone under `--witnesses 0`. A cut-off node whose clock jumps by a week refuses at once. A small file is written at most hourly.

**Test.** `ClusterCredentialsTest.aCutOffOfficeGoesByItsCopyForAWeek` failed before the fix.

Status: fixed
