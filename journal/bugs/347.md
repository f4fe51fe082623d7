# 347. A moved only voter's former machine woke, served an old run and took verdicts

**Found by** the tester of the operator's tools.

**How it showed.** The machine hung, and the voter was moved. When it woke, it gave run 1 as the latest, and saved a verdict that the real voter never had.

**Cause.** A running node checked its address again only for a record's write, or when its roster changed. An only voter's roster and quorum are its own.

**Fix.** An only voter runs that check every 30 s. After a pause, confirmed reads, clients' entries and requests for cutoffs wait for it.

**Tried and failed.** The first fix began the check with a request, and held that for 2 s. That was too short for [381](381.md), and too long for [382](382.md).

**Cost.** See 381. A former machine that is cut off, or whose successor is down, still answers.

**Test.** `FormerVotersTest.aMovedOnlyVotersFormerMachineAnswersNothingOnceItWakes` failed before the fix. The script exits 0.

Status: fixed
