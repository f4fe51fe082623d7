# 2476: A search loses a date beside a name

**Found by.** The tester of the page and access.

**How it showed.** `Diaz` and `14 March 2019` each found a record with `2019-03-14`, but not together.

**Cause.** A date was respelt only if it was the whole search.

**Fix.** A third reading respells each run of up to six words that makes one token.

**Cost.** Version 2 of the request, which no release had, now lists its readings.

**Test.** `OfficeSearchTest.aDateOrAmountIsFoundBesideOtherWords` failed before the fix.

Status: fixed
