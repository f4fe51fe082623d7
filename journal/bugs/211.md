# 211. Handing a lone voter's role back lost everything

Found by: the second tester of the operator's tools.

How it showed: with the leaving voter down for a moment, the founder elected itself on an empty log, and the repeated command dropped the real one.

Cause: that of [162](162.md). `founding.json` listed the founder alone.

Fix: its empty log has both voters of the roster, so it waits for the other.

Cost: the founder does not lead while the leaving voter is down.

Test: `LostVotersTest.aFounderThatIsHandedItsRoleBackWaitsForTheLog`. The test fails with the fix taken out. Script: exits 0.

Status: fixed
