# 2322: A failed link was both in doubt and not made

**Found by** a tester of 46065827, in Chromium. With an office down, the form said “It may not be saved” and “Nothing was linked”.

**Cause.** The page put its own guess before the node's words for every status from 500 on.

**Fix.** The page says only what it knows, that the node did not confirm the link.

**Cost.** None.

**Test.** `LinkFormTest`.

Status: fixed
