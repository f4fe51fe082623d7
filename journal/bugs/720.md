# 720. A verdict outlasted a change of tokeniser that showed a rewrite

**How it showed.** A pair was judged under `qgram:2`. One record's `banana` became `bananana`, which has the same 2-grams, and the judged text was compacted away. After a change to `words` the verdict still held.
So it did when `12.10` became `12.1`, and values were then read as written.

**Cause.** Without the judged text, digests under the judged settings decide. They were taken to vouch for any settings that read no further field, whatever tokens those made. [631](631.md) was one case of this.

**Fix.** An equal digest vouches only for the same tokeniser, reading of values and revision. Otherwise the pair is pending. An unequal digest still ends the verdict.

**Considered.** Letting words vouch for q-grams, and values as written for canonical ones. Each would need a proof that holds for every script, to save an auditor a second look in a rare case.

**Cost.** After such a change of settings, a pair is pending if one of its records was rewritten since the verdict and the judged text is gone, even where the rewrite changed nothing that counts.

**Test.** `ChangedTokeniserVerdictsTest`.

Status: fixed
