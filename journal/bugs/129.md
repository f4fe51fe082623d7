# 129. A run that completes during an erasure keeps the erased pairs in `gone_pairs`

Found by: the tester of results.

How it showed: a run reported 15 gone pairs, and listed none.

Cause: the erasure read the list of kept runs once. A run that was published before the results were replaced had counted against the old base.

Fix: if a run was published meanwhile, the erasure goes through the kept runs again. That pass, and any later erasure, recounts each run whose base was ever replaced. 
The oldest kept run had nothing to count against, so the voters now hold its night before too. Nobody can read that result, but it is repaired, backed up and erased from like the others.
That begins with the first run that makes way after every node is upgraded, since voters of 0.4.0 would refuse to replace such a result.

Not chosen: working the counts out from the kept run alone. A record that only the night before had leaves no trace in it. Storing each record's gone pairs would be one more file of ids to erase.

Cost: one more comparison of each such run with its base, and a recount fails the open runs once more. Voters hold the segments of one more night, most of which kept runs share.

Test: `EraserTest.aRunThatWasPublishedWhileItsBaseWasReplacedIsCountedAgain`, and `FindingsTest.anErasureCorrectsTheGonePairsOfTheOldestKeptRun`. Both failed before their fix. The race itself only by the script.

Script: exit 0 on the fix.

Status: fixed
