# 2240: Judge all takes a cluster that was not listed

**Found by.** A tester of 46065827.

**How it showed.** Under the filter *Only on its pairs*, a colleague's verdict on one pair brought a cluster into the selection, and *Judge all* confirmed it unread.

**Cause.** The list's revision was compared only with the history of the whole cluster.

**Fix.** It is compared with those of its pairs and parts too, and with the distinct clusters that may overrule it.

**Cost.** *Judge all* asks for a fresh list more often.

**Test.** `GrownClustersTest.judgeAllTouchesNoClusterThatAPairsVerdictHasBroughtIntoTheList`.

Status: fixed
