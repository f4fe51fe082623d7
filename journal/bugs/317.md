# 317. Under a leader of 0.4.0 an upgraded voter shows some verdicts as pending

Found by: the tester of the fixes to verdicts.

How it showed: with one follower upgraded, a pair that had been judged, edited and judged again was pending there, and gave no finding. It ended once an upgraded voter led.

Cause: the fit of a word on other versions is unknown until someone has compared the tokens. Only the leader did, and one of 0.4.0 never logs that.

Fix: while such a voter leads, each upgraded follower asks the offices and logs the answers. Lapses and carryings stay the leader's.

Tried or considered: trusting the lapses of 0.4.0. Some were wrong, and *Judge all* would then replace a verdict that holds.

Cost: during an upgrade, two followers may ask an office the same question. The log takes only the first answer.

Test: `VerdictKeeperTest`. It replaces a test that was expected to fail, in which an absent office stood in for the old leader: there, pending is right.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
