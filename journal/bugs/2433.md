# 2433. A source that an earlier release forgot returns with a second upgrade

**Found by** the tester of upgrades and connectors.

**How it showed.** An office was upgraded and put back, and a source was forgotten. After the next upgrade, runs waited for it until it was forgotten again.

**Cause.** The earlier release rewrites only the data disk's register, and drops its lineage and generation. That looked like a data disk from before the upgrade, so it was merged with the mirror's.

**Fix.** Each copy also names its lineage and generation in a note among those of loads, which earlier releases keep. A copy that descends from the mirror's replaces it.

**Considered.** Trusting every copy of an earlier release would lose sources when the data disk goes back.

**Test.** `SourceRegisterTest.aSourceThatAnEarlierReleaseForgotStaysForgotten`, which failed without the fix. It had written an empty register, which no release does on forgetting a source. That input is now `aDataDiskFromBeforeTheUpgradeForgetsNoSource`.

**Checked** on real processes, from 0.5.0 and from 46065827. One source, or all, stayed forgotten, also where the earlier release then added a source, loaded a file and restarted. A data disk from before the upgrade lost no later source. The mirror alone then gave the same sources each time.
Such a disk does bring back a source that this release forgot, which is [2803](2803.md).

Status: fixed
