# 162. "All voters are lost" got no leader after a replacement

Found by: the tester of the operator's tools.

How it showed: the emptied voters waited for ever for a former voter.

Cause: an empty log was opened with the voters of `founding.json`, while all else went by the newest roster.

Fix: it is opened with the roster's voters, and opened again if they change while it is empty. Meanwhile `Founding` asks the listed voters for a newer roster, and the other members if a listed voter is silent.

Tried and dropped: asking the members always. At a first founding, any member's key could then make voters.

Cost: if no node with a roster is left, the operator must name the voters in `founding.json`.

Test: `LostVotersTest.allVotersAreRestoredAfterOneWasReplacedAndRetired`, `AgedClusterTest`. Script: exits 0.

Status: fixed
