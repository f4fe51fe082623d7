# 2136: A silent voter delays every file that another voter fetches

**Found by.** A tester of 46065827.

**How it showed.** The first voter by name was cut off. Another, which had missed a run, served no result for over 84 s, though three voters had it.

**Cause.** For each file, `BlobFetcher` went through the voters by name, and waited 30 s for the silent one.

**Fix.** It first puts a small question to all other voters at once, and for the next 30 s asks the silent ones last. They are still asked if nobody else has the file, so no file counts as lost while a voter is absent.
Remembering only who had failed would have left a wait of 30 s in each of a voter's fetchers.

**Cost.** While it fetches, each fetcher makes one more call to each voter every 30 s. That takes 3 s if one is silent. The protocol is unchanged.

**Test.** `BlobFetcherTest`.

Status: fixed
