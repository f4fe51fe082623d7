# 2775. A search missed a respelt date beside a number as written

**Found by** the tester of clients. It is the remainder of [2625](2625.md).

**How it showed.** `17 May 2018 12.10` missed a record with `2018-05-17` and `LOT-12.10`, which each part found alone.

**Cause.** A reading had either all of its dates and numbers respelt or none, and always took the longest run of words for a value.

**Fix.** A search has a reading for each way to respell some of them. The request's format is the same.

**Cost.** A search with over 256 readings is refused, which takes about nine such values. Below that, its request and the work of the filters grow with their number.

**Test.** `OfficeSearchTest.whatFindsARecordAloneFindsItBesideTheOthers`, with 300 seeded searches, failed without the fix.

Status: fixed
