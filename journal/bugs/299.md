# 299. While an office is away, whole token sets from many others end the owner

**Found by** the tester of the join, with another input to [bug 150](150.md).

**How it showed.** Ten offices each filed 1,000 copies of an absent office's records of 400 words. An owner with 128 MB ran out of heap, again after every start.

**Cause.** Only the sets that had arrived were counted, and every office was asked for up to 400,000 tokens at once.

**Fix.** The offices share a further tenth of the heap for the sets that are on their way, and a round asks for no more than its office's share.

**Considered.** Reserving room for each round would let a silent office hold it from all others.

**Cost.** More rounds, with many offices and a small heap. A share is reckoned in words of usual length, since the owner does not know a set's text before it has it. [Bug 377](377.md) bounds the text of huge words.

**Test.** `PairVerifierTest.theSetsThatAllOfficesAreAskedForAtOnceFitTheRoom`. The test fails with the fix taken out. The tester's script exits 0.

Status: fixed
