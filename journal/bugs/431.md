# 431. Pairs within the limit end the leader, with few offices or long ids

**Found by** trying the limits again after [bug 401](401.md).

**How it showed.** Two offices had 450,000 lone pairs with ids of 36 characters. A leader with 128 MB admitted them, and ran out of heap.

**Cause.** There were two, both under signatures. The leader made objects of all of an office's ids before it sorted them, for as many offices at once as it had cores. The documented 290 bytes a pair were measured with 600 offices, of which only a few are read at a time.
And it counted an id only by the size in which it arrived. Ids that are much alike, such as URLs, arrive in a few bytes, and are held whole.

**Fix.** Ids are sorted in parts, which are kept in columns and merged. Offices share an eighth of the heap for that. An id's text beyond a UUID's 17 stored bytes counts as it is decoded, as it did under postings beyond 36.

**Failed attempt.** With only the first cause removed, 460,000 pairs with UUIDs completed, but as many with 36 hexadecimal digits still ended the leader.

**Cost.** With a small heap, or one very large office, fewer offices' ids are decoded at once. A run whose ids are too long fails only after they have all been fetched. Ids of over 17 bytes that are no UUIDs admit fewer pairs than before.

**Test.** `FewOfficesHeapTest`, which ran out of heap before, and `BoundedJoinTest.soDoesOneWhoseLongIdsArriveInFewBytes`. On real processes, 460,000 pairs with UUIDs completed with 128 MB, and 920,000 with 256 MB. With 128 MB, 200,000 pairs whose ids share 240 letters ended the leader before, and now fail the run.

Status: fixed
