# 217. An interim result shows an auditor an unpaired record under a reused id

Found by: a lead from reading `ComparedRecord`, and then a test.

How it showed: a paired record was replaced by an unrelated one while its partner's office was away. On the interim result, comparing that id with any third record showed the new text, which is in no pair.

Cause: the id was in a pair, as of the earlier run, and the text was fetched at the office's newest cutoff.

Fix: a record that is readable because it is in a pair is fetched as that pair has it.

Cost: none.

Test: `VerdictKeepingTest.anInterimResultShowsNoUnpairedRecordThatHasTakenAPairedOnesId`, which failed before the fix.

Script: none.

Status: fixed
