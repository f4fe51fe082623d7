# 377. While an office is away, token sets with huge words end the owner

**Found by** trying what [bug 299](299.md) had left.

**How it showed.** Ten offices each filed 100 copies of an absent office's records, with one word of 200,000 letters. An owner with 128 MB ran out of heap.

**Cause.** The owner makes room for whole token sets by their number of tokens, and each office answered with up to 16 MB of text.

**Fix.** An answer has at most 256 KB of text beyond 32 bytes a token, or one set. An office stops reading once its answer is full, or each of the many rounds would read all the records again.

**Wrong guess.** The first tries ended no node. We take it that their records were crowded, and so waited for the absent office before any set was fetched. With a third copy in the night before, the owner exited.

**Considered.** A budget in the question would be exact, but an office of 0.4.0 could not read it.

**Cost.** A round for each such record. An owner of 0.4.0 refuses an answer that lacks some sets, so with such words a run waits until that owner is upgraded. Each office may still send one set of 256 KB at once.

**Test.** `BoundedJoinTest.wholeTokenSetsArriveInSeveralAnswers`, which fails with the fix taken out. On real processes, the same case gave its interim result and then the complete run, with no exit.

Status: fixed
