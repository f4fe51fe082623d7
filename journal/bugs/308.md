# 308. A connected office on a slow link acknowledged writes unlodged

**Found by** the tester of the fix of [268](268.md), which caused it.

**Cause.** After a change of members, a write's 3 s had to hold a check of the address, a refused report, a check-in and a second report. On a link of 600 ms they did not.

**Fix.** The wait begins anew whenever a voter answers.

**Cost.** A write can wait up to 9 s while voters answer and do not log its position.

**Test.** `LodgedPositionsTest.aWriteWaitsOnWhileAVoterAnswers`. The test fails with the fix taken out. The script exits 0.

Status: fixed
