# 2121: Each leader runs out of heap after many changes

**Found by.** A tester of 46065827. After 3.3 million changes, voters with 192 MB exited in turn.

**Cause.** `OfficeAccount` put every dead name in a hash map, uncounted, and the delta copied them all.

**Fix.** The map is gone. Each cut's deaths stay as gaps in blocks (`GapList`), which are searched in place and counted in the leader's budget. The delta takes only those that the base result has. Plain arrays were rejected: 30 million changes under ten rules would take 2.4 GB.

**Cost.** A lookup searches each open cut. The heap still grows, by about 2 bytes a change and rule as computed; beyond it the run fails and names the heap. Not timed.

**Test.** `ManyDeathsTest` holds six million deaths in 48 MB. The tester's script and its control pass.

Status: fixed
