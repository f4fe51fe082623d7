# 2158. The trail of a machine that went back shows no gap

**Found by** a tester of 46065827.

**How it showed.** Five reads were gone after a snapshot was put back and the loss accepted, and `trail` exited 0.

**Cause.** The voters knew only a trail's id, not how far it had come.

**Fix.** An office states a gap before it goes on from an accepted loss. From cluster version 4, a trail's id also counts up after each start and each entry, on both disks and then in the run log. A node that shows an earlier id states a gap.

An office that finds lost writes states a gap at once, since a restore of its records would hide that it went back.

**What stays.** No gap shows if no write was lost, and the node made no report after its snapshot: it was cut off, or busy and put back within ten minutes. Nor does one if the run log goes back too. No evidence is left then.

**What else was considered.** The trail's id in each report to a witness. Reports come only with writes, and a rollback past a write now states the gap without it. It would add only the machine that is restored before its first start.
A report before each read would stop a cut-off office's reads. A gap after each crash would make gaps mean nothing.

**Cost.** Each report is two calls and an entry of the run log. A node makes 20 at once, and then one every ten minutes. Any return to a snapshot of a stopped node states a gap, even if no entry was lost, and so does `accept-loss`. Reading a trail waits up to 3 s if its node has reached no quorum since its start.

**Test.** `LostTrailTest`. Its `aMachineThatGoesBackPastReadsAloneStatesAGap` failed before. `soDoesOneThatWasCutOffEverSinceItsSnapshot` is expected to fail.

Status: open
