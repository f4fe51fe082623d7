# 259. Any other file in the folder makes `load` need a quorum

**Found by** the last tester of the clients.

**How it showed.** With a `README.txt` beside the records and no quorum, nothing was saved.

**Cause.** The fix of [196](196.md) asks for the members, which needs a quorum.

**Fix.** Failing that, their names come from the status, which any node gives.

**Cost.** One more request, and only where the members cannot be listed.

**Test.** `LoadCommandTest.theMembersAreKnownWithoutAQuorum`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
