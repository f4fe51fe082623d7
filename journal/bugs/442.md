# 442. A follower with less heap than its leader exits on a large update

**Found by** trying a small follower.

**How it showed.** A leader with 1 GB published 800,000 lone pairs. The voter beside it with 80 MB ran out of heap, and so it did on 500,000 members of blocks. The runs completed on the other two.

**Cause.** The leader cuts an update into parts by its own heap. A follower checked a part against its heap only after it had decoded it.

**Fix.** It counts the part's own bytes before it unpacks it, and then the records, ids and blocks as it decodes them, with the sizes of the later check. A follower that refuses still serves the published run.

**Failed attempt.** Counting only what is decoded saved the follower from the blocks. The pairs' part ended it earlier, while it was unpacked.

**Cost.** None. Two narrow cases are known from the code, and were not tried. A part is fetched whole before it is counted, and a block's words are counted once that block is decoded. So either can still end a follower whose heap it fills by itself.

**Test.** `SmallFollowerTest`, which ran out of heap before. On real processes, the follower lived through both cases.

Status: fixed
