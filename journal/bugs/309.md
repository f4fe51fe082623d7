# 309. A verdict under fewer fields on the same versions hides one on the whole text

Found by: the tester of the fixes to verdicts.

How it showed: as [274](274.md), with a run between the narrowing and the edit. The first run then also showed the later verdict.

Cause: both words had the same versions, and the leader's facts named a word by those alone. And a version's name was trusted in an older run that compared more fields.

Fix: each fact also names its word's run. In an older result a name counts only under settings that the word's own vouch for; otherwise the offices are asked.

Cost: two to four bytes in each of the leader's events.

Test: `VerdictKeepingTest.aVerdictUnderFewerFieldsOnTheSameVersionsIsNotAboutTheWholeText`.
The test fails with the fix taken out. It passed at first, since it edited `kind`, which gives a version another name. It now edits another field.

Script: exit 0 on the fix.

Status: fixed
