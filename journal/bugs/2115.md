# 2115: After the upgrade, a verdict holds on text that nobody judged

**Found by.** A tester of 46065827.

**How it showed.** Under 0.5.0 a confirmed record's `1` became `T`, which was the same token then, and the judged text was compacted away. The verdict held under the new tokeniser, which tells them apart.

**Cause.** By [856](856.md), a digest of the old revision vouched for the new.

**Fix.** A first fix let it vouch only if the new revision makes the very tokens that were judged. That missed a `T` that became `1`.
Now the verdict is also pending if a rewritten record has the word `1` or `0` in a field that counts, since either may have been a lone `T` or `F`. Revision 2 reads signs and zeros that left no trace at all, so across it only a digest of the text vouches.
A shape that was rewritten as plain words keeps its verdict: the record has the very words that the auditor saw.

**Considered.** Leaving every rewritten record pending brings 856 back, for all verdicts of an office that reloads with a new date in each row.

**Cost.** An older verdict also becomes pending if such a record was rewritten harmlessly, and its judged text is gone. What 46065827 has already carried stays so.

**Test.** `RevisedTokeniserTest.itIsPendingAfterARewriteThatTheOldRevisionMayHaveHidden` failed before the fix. The case that must hold had the text `unit 1`, which may have been a list of `unit` and `T`. It now has `unit 7`.

Status: fixed
