# 317. Under a leader of 0.4.0 an upgraded voter shows some verdicts as pending

Found by: the tester of the fixes to verdicts.

How it showed: with one follower upgraded, a pair that had been judged, edited and judged again was pending there, and gave no finding. It ends once an upgraded voter leads.

Cause: the fit of a word of 0.4.0 on other versions is unknown until the leader has compared the tokens, which a leader of 0.4.0 never does. Its lapses are not trusted, since some were wrong.

Fix: none was tried; it was found minutes before the last changes. Until an upgraded voter has led, a reader could trust those lapses.

Test: `FindingsTest.aLapseThatTheLastReleaseLoggedNeedsNoComparison`, expected to fail.

Status: open
