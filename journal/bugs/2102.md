# 2102: A distinct pair merges after a change of tokeniser

**Found by.** A tester of 46065827.

**How it showed.** A pair was judged distinct, and a field that does not count was edited. After a later change of tokeniser the verdict stayed pending, and the two became one entity.

**Cause.** Two. Only digests of tokens were stored, which say nothing under another tokeniser. And entities ignored a pending verdict.

**Fix.** A verdict now also stores a digest of each field's text. A pending verdict that may turn out distinct keeps records apart, which also covers an office that is away during the publication.

**Considered.** Fetching the digests for recent verdicts of earlier releases was built and dropped. It changed the lists' revision at the upgrade, which `ReleasedFilesTest` refused.

**Cost.** One more question to the offices and one more event for each verdict, from cluster version 4 on. An older verdict has no such digests, so it stays pending in this case, but merges nothing.

**Test.** `ChangedTokeniserVerdictsTest.aVerdictOnUnchangedTextOutlastsIt` and `aPendingVerdictOfDistinctMergesNothing`.

Status: fixed
