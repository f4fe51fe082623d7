# 2803. A data disk from before the upgrade brings back a forgotten source

**Found** while checking [2433](2433.md) on real processes, from 0.5.0 and from 46065827.

**How it shows.** An office is upgraded and forgets a source. Its data disk alone then goes back to a copy from before the upgrade. The office lists the source again. If that has a `--max-age`, runs wait until it is forgotten once more.

**Cause.** An earlier release's register names no lineage, so it is merged with the mirror's.

**Fix.** The register keeps the names of the last 1,000 sources that it dropped, each with the time of its last pass. A merge leaves out a source that is no newer than that. The list stands behind all that 0.6.0 reads.

**Considered.** Letting the mirror's copy win would lose the sources that an earlier release noted on a new data disk, and runs would not wait for those.

**Test.** `SourceRegisterTest.norDoesItBringBackOneThatWasForgottenSince` and `butItDoesOneThatAnEarlierReleaseHasReadSince`.

Status: fixed
