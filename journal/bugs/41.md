# 41. A verdict does not return after some nights under another tokeniser

Found by: the tester of results.

How it showed: The settings and tokens were back, and the verdict was not.

Cause: The digest was taken under the settings of the lapse, and compared with one under those of the day.

Fix: Each digest is stored with the settings that it was read under. For a lapse of 0.4.0 they are taken from that run's report.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`, with changes of `fields`; a change of tokeniser only by the script. The first of these failed when the fix was taken out of a copy: a lapsed word's digest compared under other settings.

Script: exit 0 on the fix.

Status: fixed
