# 2772. After a founding anew, `trail` hid the loss of the voters' trails

**Found by** the tester of access, on real processes.

**How it showed.** The voters' machines were lost. After `voter found --anew`, `trail` exited 0.

**Cause.** Only the run log's memory of a trail's id showed that two empty disks were not a new node's. The new log took each first report for a new node's. So did a restored one whose backup had no ids.

**Fix.** Such a log notes the members whose ids it lacks. A node that has no id on either disk asks about that before its first report, and states a gap if it is among them. Nodes that kept a disk state none.

**Cost.** One more call in a node's life. A member that first starts after such a founding states a gap, although it has lost nothing. The footer of `trail --help` was out of date since [2158](2158.md), and is corrected.

**Test.** `LostTrailTest.withoutABackupTheyStateTheirGapsAndNoOtherDoes` failed without the fix.

Status: fixed
