# 680: A power cut after an erasure could bring an owner's old signatures back

**How it shows.** `erase` reports success. If an owner loses power before its file system has committed by itself, the old segment files, inbox pages and findings of its cell can be there again.
No result reads them, since the manifest no longer names them, but they hold the erased record's signature until the cell's next commit.

**Cause.** Working files are deleted without a sync. An office synced its own folder after an erasure, and an owner did not.

**Fix.** After an erasure, a node syncs every folder of the protocol's working files. That also covers cells that were given up earlier, and folders that later code adds.

**What else was considered.** Syncing at each deletion would cost every commit of every night three or more syncs.

**Cost.** About ten syncs on each node, for each erasure.

**Test.** `ErasedSignaturesTest` keeps each deleted file's name until its folder is synced. No real power cut was tried.

Status: fixed
