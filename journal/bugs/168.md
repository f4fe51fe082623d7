# 168. Lost voters that returned at new addresses were never reached

Found by: the tester of the operator's tools.

How it showed: all nodes were ready, but the run log kept the old addresses, and runs failed at their deadlines.

Cause: only a moved voter logged its own move, and on a new disk it took the edited file for an old one.

Fix: any voter logs another's edited address once that one answers there (`MovedVoters`). On a new disk, a voter's address in the file is tried beside the roster's until one answers. An only voter has the offices call its logged address.

Wrong guess: counting every address on a new disk as an edit. An old file would move a voter back.

Cost: a voter on a new disk calls each voter whose two addresses differ every 10 s, until one answers. The file of addresses has one more field.

Test: `LostVotersTest.votersThatReturnOnNewMachinesAreFoundAtTheirNewAddresses`, `soIsALoneVoter`, `anOldFoundingFileDoesNotMoveAVoterBack`. The first two fail with the fix taken out; the third guards against the wrong guess. Script: exits 0.

Status: fixed
