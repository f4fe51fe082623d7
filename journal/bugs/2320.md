# 2320: A rightly spelt name was called a misspelt id

**Found by** a tester of 46065827, in Chromium. A search without results added “Check its spelling”.

**Cause.** The text is tried as words and as an id, and the second answer did not say which it was about.

**Fix.** The page says that words are found only in paired records, and begins the other notice with “If you meant an id”.

**Cost.** None.

**Test.** `PageWordingTest`.

Status: fixed
