# Leads on heaps and message sizes

- `ReplaceResults` past a control message's limit is real: see [bug 234](bugs/234.md).
- Millions of pairs with long ids: the leader searched every page for each id, which is mended with [bug 146](bugs/146.md). The case was not run again, and coding such ids is slow.
- Not tried: `CredentialCalls.Share` past the same limit; `TokenCensus.at` after 2^31 writes; the heap of `LogIndex.dictionaries`; half-open uploads that hold the permits of large writes; silence in `GonePairs` and a filtered `/v1/pairs`.
- By the code: an owner holds the whole token sets of undecided pairs, bounded in pairs and not in bytes. A leader decodes a page's list of versions before it can count them.
- By the code: an invitation that waits in a paused signer's socket replaces a later token. The office must then be invited again.
