# 337. An erasure passes over a voter that joins or is upgraded during its sweep

**Found by** reading the code, from a lead on erasures during a replacement or an upgrade.

**How it showed.** The receipt was complete in two cases. A voter that was known to run 0.4.0 was swept, and checked in as upgraded before the erasure ended. An office became a voter during the sweep, and was then away.
Either may have the erased notes in its run log.

**Cause.** The voters' releases were read after the sweep. An absent office was named only if it had once lost a role.

**Fix.** The releases are read before the sweep, and an absent office that is a voter by the end is named too.

**Cost.** Such an erasure must be repeated.

**Test.** Two in `OverlappingErasureTest`, which failed before the fix. They log the new release and the new voter, and check the receipt, not the disks. There is no script.

Status: fixed
