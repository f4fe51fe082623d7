# 434. Many downloads at once end a voter

**Found by** trying many readers on a small voter.

**How it showed.** A voter with 128 MB had published one cluster of 60,000 and 40,000 lone pairs. Sixty downloads of `/v1/pairs` ended it, and so did sixty exports of gone pairs. With 1 GB, so did sixty of a cluster of 400,000.
With a cluster of 135,000 in 128 MB, so did sixty calls for a page of its members, or for a member's partners.

**Cause.** Requests were bounded in number, and only long pages in bytes. Each download holds 17 batches of lines, and arrays and remembered text for a block's members. An export of gone pairs held every gone record's id and version. A short page of a large cluster goes through all its members.

**Fix.** A download of pairs takes its slot with the heap that it needs, judged by the result's largest cluster, and all share a quarter. A writer's batches and remembered text are bounded in bytes. Gone records are explained 20,000 at a time. Views that go through a cluster share an eighth.

**Failed attempt.** The first fix covered only downloads. The two views showed once the cluster was near the largest that the heap admits.

**Cost.** Fewer than 64 downloads run at once beside a large cluster, whatever their filters: one with 400,000 members in 1 GB. The others get `NOT_READY`, which the commands repeat. One whose reader has taken nothing for 30 seconds gives way to them; see also [bug 443](443.md).

**Test.** `ManyDownloadsTest` and `DownloadStreamsTest` fail with the count taken out. The share of the two views has no test of its own. On real processes, all the cases above then ended no node.

Status: fixed
