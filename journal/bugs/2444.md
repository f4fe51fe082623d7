# 2444. `--dates` takes a time with dots for a date

**Found by** the tester of the fixes of load and verdicts. It came with the fix of 2423.

**How it showed.** `03.04.2019 10.11.12` was refused for its short year. Under `--years-from`, `2019-04-03 10.11.12` became two dates. Of a range such as `01.03.19-05.04.19`, only one end was rewritten.

**Cause.** The search for dates within text did not ask what stood before a find.

**Fix.** A find that can be a time stays as written if it directly follows a date, stands within eight characters of a date in another spelling, or follows a word for the hour. Both ends of a range are found.

**Cost.** `1.3.2019 bis 5.4.19` keeps its second date as written. Between two finds of one spelling, as in `1.3.19 bis 5.4.19`, a word that is not known to name the hour made both dates, until [2770](2770.md).

**Test.** Rows of `LoadAmbiguityTest.isSavedAsMeant`, which failed without the fix.

Status: fixed
