# 148. Over a very thin link, *Judge all* fails and costs the cluster its leader

Found by: the stress tester.

How it showed: at 128 kbit/s, judging 3,000 clusters ended in 503, and the leader stepped down.

Cause: entries had up to 400 KB whatever the link, and the leader hears nothing from a follower while one crosses.

Fix: `EntrySize` starts at 16 KiB, and sizes each entry by how long the last took, aiming at two thirds of an election's timeout. The leader's own entries aim lower.

Tried and failed: an aim of one third left most of each commit to round trips. Lowering the aim of the leader's own entries did not bring the script under its limit.

Cost: a few more entries for each bulk verdict. Reads of results took up to 20 s meanwhile.

Test: `EntrySizeTest`, of the new class. In five tries on real processes no leader stepped down. But the script gives the call 150 s, and exited 1 on that in all three of its tries.
A copy that waits longer saw all 3,000 saved, once after 154 s and once after 79 s. The guess is that the quick one asked the leader itself.

Status: open. The leader stays, but the call is too slow for the script, since each entry waits for the one before. A voter that catches up still gets batches of 1 MB, which was not tried on such a link.
