# 2100. A search misses words that are typed as the record has them

**Found by** a tester of 46065827.

**How it showed.** `14 March 2019` did not find "signed on 14 March 2019", with exit 0. `True` missed John True.

**Cause.** The search was tokenised as one whole value, which respells dates, spaced numbers and truth values. Within a record's longer text the same words stay apart.

**Fix.** `WordReader` reads a search and a record both canonically and as written. A record matches if it has all words of either reading.
So `True` still finds a record with `1` too, since a run takes those values for the same.

**Cost.** An office tokenises each paired record twice for its filters; that was not timed. A search whose readings differ uses version 2 of the request, which an office that is not yet upgraded refuses.

**Test.** `OfficeSearchTest.aRecordIsFoundByAnyOfItsWordsAsTheyAreWritten`.

Status: fixed
