# 2432. `09:05:00.000000000` does not match `09:05:00`

**Found by** a tester of 46065827.

**How it showed.** A time without a date keeps the zeros of its fraction in its token. So a CSV export can differ by that token from the same table as Parquet.

**Cause.** The tokeniser respells only times that follow a date, as the manual says.

**Failed attempt.** We gave revision 2 to all canonical settings, and dropped the zeros there. The marked test passed, but four others failed.
A stored digest cannot show what a later revision would make of the judged text. So in every upgraded cluster, each verdict on a record that was saved again became pending, with or without a time in it. Every cluster would also resend all its signatures. That is worse than the bug, so we undid it.

**Left.** All of it. A fix needs a revision whose tokens follow from the old ones, word by word.

**Test.** `TokenRulesTest.aBareTimeLosesTheZerosOfItsFraction` is expected to fail.

Status: open
