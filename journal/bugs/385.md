# 385. After a run under postings between two under signatures, a verdict holds on other text

**Found by** the tester of the verdicts' fixes, from a lead of the tester of the core. Release 0.4.0 is right.

**How it showed.** A record had other text only in the middle run. The last run's verdict showed there, and one that was given there replaced it.

**Cause.** Both runs under signatures started from nothing, so the office took the second for a repeat of a failed first, and kept the record's name. Verdicts take a name to mean that its tokens were the same in every run since.

**Fix.** In a run from nothing, an office names its records afresh if it has written since its last cut and another run lies between.

**Tried or considered.** Dropping the signatures' working files at each run under postings needs a way from one protocol into the other, and covers only this cause.

**Cost.** After two runs from nothing have failed in a row, an office may send its signatures again.

**Test.** `ChangedProtocolVerdictsTest`, which failed before the fix. The tester's script holds.

Status: fixed
