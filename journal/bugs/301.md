# 301. A former only voter that one member had stopped still took writes on its old records

**Found by** the tester of the fix of [283](283.md).

**Cause.** Only its voter stood aside. Its office then found no voter, and went on as one that is cut off.

**Fix.** The office refuses reads and writes for the same reason, and for as long.

**Cost.** One member's word stops an only voter's own office too, until `voter trust`.

**Test.** `FormerVotersTest.andStopsAtTheWordOfOne`. The test fails with the fix taken out. The script exits 0.

Status: fixed
