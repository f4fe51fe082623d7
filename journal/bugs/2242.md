# 2242: A pair's verdict is older than its history in one answer

**Found by.** `FeatureFaultsTest`.

**How it showed.** Under load, one answer showed a note as the verdict, and listed a later one in its history. No release had this.

**Cause.** Reading the inherited verdict of [2104](2104.md) brings the request up to the index of verdicts. It came between reading the state and the history.

**Fix.** It is read before both.

**Cost.** None.

**Test.** `OneMomentTest` gives a verdict after a request has taken its view. Both its cases failed with the state read first.

Status: fixed
