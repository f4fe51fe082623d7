# 442. A follower with less heap than its leader exits on a large update

**Found by** trying a small follower.

**How it showed.** A leader with 1 GB published 800,000 lone pairs. The voter beside it with 80 MB ran out of heap. The run completed on the other two.

**Cause.** The leader cuts an update into parts by its own heap. A follower checked a part against its heap only after it had decoded it.

**Fix.** It counts the records, ids and blocks as it decodes them, with the sizes of the later check. So it refuses nothing that it took before.

**Cost.** None. A block's words are counted once that block is decoded, so one block with far more text than the follower's heap can still end it. That is known from the code, and was not tried.

**Test.** `SmallFollowerTest`, which ran out of heap before.

Status: fixed
