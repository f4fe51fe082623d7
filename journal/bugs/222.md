# 222. A download link is spent although the node was too busy to serve it

**Found by** following a lead on `Downloads.take`.

**How it showed.** By reading the code: with all 64 slots taken, the answer said "Try again", and the next try got 404.

**Cause.** The ticket was removed before a slot was taken.

**Fix.** The slot is taken first.

**Cost.** None.

**Test.** `DownloadsTest`. It was not run against the old code. There is no script.

Status: fixed
