# 267. After `voter restore`, a rollback of a connected office went unseen

**Found by** the tester of the operator's tools.

**How it showed.** An office wrote after the voters' backup, the voters were restored, and both of its disks went back to before that write. The next run was complete without it.

**Cause.** The restored log had the backup's position, while the office still took its own for logged. Nothing made it look before its next write or cutoff, or for six hours.

**Fix.** Wherever the log may have lost positions, all members count as not told: after a restore, a new founding from a known roster, an ended epoch and an adopted state. The leader sends them the roster until each has it, and an office that is sent one checks in, and lodges what is missing.

**Tried or considered.** Keeping the higher of the backup's position and the new log's would hide a history that has forked meanwhile.

**Cost.** Each office is sent the roster once after such an event, which includes a restart of all voters. `status` names the offices until then. It needs every node upgraded. [328](328.md) and [330](330.md) closed two gaps.

**Test.** `LodgedPositionsTest.anOfficeLodgesItsPositionAgainAfterTheVotersAreLost`. The script exits 0.

Status: fixed
