# 457. A proxy's 413 or 429 ends `load` and `sync`

**How it showed.** Behind nginx with its defaults, `load` stopped after 1,324 of 6,000 records with "Load again", and stopped there again.

**Cause.** Batches grow to 4 MiB, and nginx takes 1 MiB. Every status under 500 that was not a node's own counted as bad input.

**Fix.** After a 413, a batch of records, of deletions or of questions goes in halves, and the client keeps under that size for ten minutes. A record that is too large alone gets a message that names the proxy's setting.
A proxy may also close the connection while the body is still being sent, so that its 413 is lost. An upload of over 16 KiB that breaks off twice in a row is therefore halved too.
429 and 408 are tried again within the command's patience, after `Retry-After` if there is one.

**Considered.** Batches under 1 MiB would only move the fault to the next proxy. `Expect: 100-continue` would cost a round trip for every batch, also where there is no proxy.

**Cost.** Up to one wasted upload for each halving, every ten minutes.

**Test.** `BehindProxyTest`, against nginx.

Status: fixed
