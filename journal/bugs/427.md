# 427. Voters that were moved by `office join` cannot move back together

**Found by** the tester of the operator's tools.

**How it showed.** Two of three voters returned to their first addresses, which `founding.json` still had, and no leader was found. If they returned to later addresses, they found each other, but never logged the move.

**Cause.** Only a changed address in the file counted, and not even that if the roster had left it ([212](212.md)).

**Fix.** An edit to an address that another voter has left is unproven, as on a new disk: both are tried, and the one that answers is logged.
So is every voter's address once the node's `founding-addresses` is deleted. The runbook has that step for a file that needs no change.

**Tried or considered.** Always trying the file's address would need no step. But an unchanged file says nothing of what the operator wants, and a former machine that wakes at that address would be given the office while the real one is down.

**Cost.** That step. A node that comes from 0.3.0 has no such notes, and tries both addresses until it has reached the voter once.

**Test.** `LostVotersTest.mostVotersMoveBackToTheirFirstAddresses` and `mostVotersMoveBackToAddressesThatTheyHaveLeft`, which fail without the fix. The tester's script exits 0 with `--twice`. Its first case exits 0 with the runbook's step added, and needs it.

Status: fixed
