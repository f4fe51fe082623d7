# 458. `/ready` answers HEAD with 405

**How it showed.** A load balancer or uptime check that probes with HEAD took a ready node for broken.

**Cause.** A route served its one method.

**Fix.** Every GET route also serves HEAD, under the same access rules. A download is not made for it, and takes no slot. One-time links still refuse it, since a link checker would use them up.

**Cost.** None.

**Test.** `DownloadStreamsTest.headGivesTheHeadersOfGetAndStartsNoDownload`.

Status: fixed
