# 148. Over a very thin link, *Judge all* fails and costs the cluster its leader

Found by: the stress tester.

How it showed: at 128 kbit/s, judging 3,000 clusters ended in 503, and the leader stepped down.

Cause: entries had up to 400 KB whatever the link, and the leader hears nothing from a follower while one crosses. Once that was mended, the call still took over 150 s: the leader filed the first verdicts and recorded their digests over the same links, while the rest were waiting.

Fix: `EntrySize` starts at 16 KiB, and sizes each entry by how long the last took, aiming at two thirds of an election's timeout. While `BulkWatch` sees a bulk verdict arriving, the leader records no digests, and files only when the log has half of what it may hold.

Tried and failed: an aim of one third left most of each commit to round trips. Lowering the aim of the leader's own entries did not bring the script under its limit.

Cost: a few more entries for each bulk verdict. Its digests are recorded from two election timeouts after its end. A voter that catches up still gets batches of 1 MB, which was not tried on such a link.

Test: `EntrySizeTest`, also on a voter's real stores, and `BulkWatchTest`. Each test fails with its part of the fix taken out. Only the script shows the time, and that the leader heeds `BulkWatch`.

Script: exit 0 twice, after 96 and 99 s, with reads of at most 6 s meanwhile. Just before the second fix it gave up after 150 s.

Status: fixed
