# 441. Under `--quotes loose`, a value that is cut by zeros is saved

**Found by** the tester of the last fixes.

**How it showed.** As [433](433.md), where the cut row had an inner quote.

**Cause.** That fix looked only at rows that the strict parser took.

**Fix.** The check stands where every row is made.

**Cost.** None.

**Test.** `LoadFormatsTest.zerosWithinTheLastRow...`, whose new case fails without the fix. The tester's script exits 0, as does its control.

Status: fixed
