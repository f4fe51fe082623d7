# 2625: A search missed dates beside other words, and took True for 1

**Found by.** The tester of clients.

**How it showed.** `Diaz (17 May 2018)` and `Diaz 2021-10-03 9:05 pm` found nothing, though each half did. `John True` found a John of `1 Elm Street`.

**Cause.** The fix of [2476](2476.md) added a third reading, but the filters tried only two. That reading respelt any single word, kept punctuation, and wanted one token of a value.

**Fix.** The filters try all readings. Only words with a digit are respelt, also without their outer punctuation, and into any number of tokens.

**Cost.** None that was measured.

**Test.** All five cases of `OfficeSearchTest.onlyDatesAndNumbersAreRespeltWithinASearch` failed before the fix.

Status: fixed
