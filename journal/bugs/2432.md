# 2432. `09:05:00.000000000` does not match `09:05:00`

**Found by** a tester of 46065827.

**How it showed.** A time without a date keeps the zeros of its fraction in its token. So a CSV export can differ by that token from the same table as Parquet.

**Cause.** The tokeniser respells only times that follow a date, as the manual says.

**Tried or considered.** Nothing was built. Revision 2 holds only for rules with roles or `none`. Giving it to all settings would make every cluster resend all its signatures.

**Left.** All of it. It should go with the next revision that needs such a resend.

**Test.** `TokenRulesTest.aBareTimeLosesTheZerosOfItsFraction` is expected to fail.

Status: open
