# 2770. `--years-from` made a second date of an ISO date's offset, and guessed at times with dots

**Found by** the tester of load, on real processes. The first part came with the ranges of [2444](2444.md), and the last was its remainder.

**How it showed.** `2019-04-03-05:00` was saved as `2019-2005-03-04:00`, with exit 0. The date in `paid 12.50 03.04.19` stayed as written, and `03.04.19 gegen 10.11.12` became two dates.

**Cause.** A find could begin after an ISO date's year, or within a time. A find such as `10.11.12` was a date unless one of a few spellings stood just before it, and `2.50` passed for the end of a date.

**Fix.** `DatesInText` takes no part of an ISO date or of a time. A find with the shape of a time counts only if its text has no other date, or if it is an end of a range of like dates.
Otherwise it stays as written. `load` refuses it since [2912](2912.md).

**Cost.** Of `filed 03.04.19, paid 05.06.19` and `01.03.19 - 05.04.19`, the second date now stays as written. `01.03.19-05.04.19` is still a range.

**Test.** `DatesInTextTest`, with 40,000 seeded texts: 20 of its 28 cases failed without the fix. So did three rows of `LoadAmbiguityTest`. The first fix took only plain spaces for spaces, which one more case showed.

Status: fixed
