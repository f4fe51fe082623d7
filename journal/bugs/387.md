# 387. Under postings, pairs of long records end one owner after another

**Found by** the tester of limits. Release 0.4.0 has it too.

**How it showed.** With 1,000 pairs of 3,000 words, an owner with 128 MB exited at every try.

**Cause.** Long records have no power sums, so a judge compares their whole token sets. It fetched those of 20,000 pairs at once, whatever their length. The leader fetched the words of its blocks without a count too.

**Fix.** A judge fetches about 400,000 tokens at a time, and counts their text with the rest of its heap ([bug 378](378.md)). The leader counts its blocks' words as they arrive, as it does under signatures. Either fails the run with `OVER_LIMIT`.

**Cost.** A judge with many such pairs takes more rounds.

**Test.** The cases of `OwnerHeapTest` on long records and on blocks, which fail with the fix taken out. The tester's script exits 0.

Status: fixed
