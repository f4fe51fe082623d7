# 2309: A record's entity stood beside one without it

**Found by** a tester of 46065827, in Chromium. After a split, a kept address showed both, with no word on it.

**Cause.** The address names a record and an entity, and nothing compared them.

**Fix.** The pane says that the record is not in this entity, and links to the one that has it.

**Cost.** None.

**Test.** `EntitiesPageTest`.

Status: fixed
