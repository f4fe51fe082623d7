# 187. A former lone voter on a new disk founded a second run log

Found by: the second tester of the operator's tools.

How it showed: it served "No run is complete yet", and refused the real voter.

Cause: without a roster it went by `founding.json`, and an only voter founds at once.

Fix: an only voter without a log first asks all members that it knows for a newer roster (`Founding`). If it has records but no roster and none answers, it waits, or is given `voter trust`.

Cost: that wait.

Test: `LostVotersTest.aFormerLoneVoterOnANewDiskFoundsNoSecondLog`. Script: exits 0.

Status: fixed
