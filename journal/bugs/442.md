# 442. A follower with much less heap than its leader exits on a large update

**Found by** trying a small follower.

**How it showed.** A leader with 1 GB published 800,000 lone pairs. The voter beside it with 80 MB ran out of heap, and so it did on 500,000 members of blocks. The runs completed on the other two.

**Cause.** The leader cuts an update into parts by its own heap. A follower fetched a part whole, unpacked it and decoded it, and only then checked it against its heap. It fetches the files of a result whole too.

**Fix.** It counts a file while it fetches it, a part before it unpacks it, and then the records, ids and blocks as it decodes them.

**Failed attempts.** Counting only what is decoded saved the follower from the blocks. The pairs then ended it while it unpacked their part, and once that was counted, while it fetched a file.

**Cost.** A voter fetches no file of over a third of its heap. Verdict files have up to 64 MB, and a segment takes far more to build than to fetch, so that concerns only a voter much smaller than its leader. It then answers reads of that run with `OVER_LIMIT`, and its status names the heap.
A block's words are counted only once that block is decoded, so one block with far more text than the follower's heap may still end it. That is known from the code, and was not tried.

**Test.** `SmallFollowerTest` and `LargeBlobTest`, which ran out of heap before. On real processes, the follower lived through both cases, and served the run with the blocks.

Status: fixed
