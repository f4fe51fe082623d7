# 2326: An idle page kept showing an erased record

**Found by.** A tester of 46065827, in Chromium.

**How it showed.** The record stayed until the next click.

**Cause.** The check every 15 seconds asked only for newer runs.

**Fix.** A first fix compared the result's digest, or for a clerk the listed findings. That missed a record in no pair, and a checker's answer.
Now `GET /v1/node` has a mark that changes whenever an erasure reaches the node. Compare and a check's answer are taken off the page when it does.

**Considered.** Fetching them again would fill the audit trail with reads that nobody made.

**Cost.** Up to two more calls every 15 seconds for each visible page. Those two views also go after any other erasure, or a restart of the node.

**Test.** Two cases of `StalePageTest` failed before the second fix.

Status: fixed
