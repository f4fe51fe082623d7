# 187. A former lone voter on a new disk founded a second run log

Found by: the second tester of the operator's tools.

How it showed: it served "No run is complete yet", and refused the real voter.

Cause: without a roster it went by `founding.json`, and an only voter founds at once.

Fix: the roster is kept in the mirror too, since `founding.json` may list nobody else. For the loss of both copies, an only voter without a log first asks all members that it knows for a newer roster (`Founding`). If it has records but no roster and none answers, it waits, or is given `voter trust`.

Cost: that wait. A former lone voter that loses both disks, and can reach no member of its `founding.json`, cannot be told from a first founding.

Test: `LostVotersTest.aFormerLoneVoterOnANewDiskFoundsNoSecondLog`. Script: exits 0.

Status: fixed as it was shown. The README's known issues have what remains.
