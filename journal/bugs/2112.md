# 2112: An accepted loss of entities changes links in silence

**Found by.** A tester of 46065827.

**How it showed.** After `entities accept-loss`, a new link was gone and a withdrawn one was back.

**Cause.** Links that a run has taken in live only in its table, which was given up whole.

**Fix.** If the file of links is intact, their differences from the older table are logged again. If no voter has that file either, nothing can bring them back, and the command says after which run they are lost.

**Cost.** The answer has the new field `links_lost_after`.

**Test.** `EntityFaultsTest.anAcceptedLossKeepsTheLinksOrSaysThatTheyAreLost`.

Status: fixed
