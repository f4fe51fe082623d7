# 442. A follower with much less heap than its leader exits on a large update

**Found by** trying a small follower.

**How it showed.** A leader with 1 GB published 800,000 lone pairs. The voter beside it with 80 MB ran out of heap, and so it did on 500,000 members of blocks. The runs completed on the other two.

**Cause.** The leader cuts an update into parts by its own heap. A follower fetched a part whole, unpacked it and decoded it, and only then checked it against its heap. It fetches the files of a result whole too.

**Tried.** It now counts the part's own bytes before it unpacks it, and then the records, ids and blocks as it decodes them, with the sizes of the later check. With that it lived through the blocks, and served that run.
With the pairs it still exited, now in `BlobFetcher`, whose buffer and its copy take up to three times a file's size. A count there came too late to be tested for this release.
A block's words are counted only once that block is decoded, so one block with far more text than the follower's heap may end it too. That was not tried.

**Cost.** None.

**Test.** `SmallFollowerTest` covers what is fixed, and ran out of heap before. `LargeBlobTest` shows the rest, and is expected to fail.

Status: open
