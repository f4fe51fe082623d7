# Leads on erasure

## One scan of every disk

`ErasedHistoriesTest` runs seeded histories under four kinds of owner: offices with postings, offices with signatures, hubs with standbys, and hubs with slices. Each record has two versions, a link, a verdict and a check.
The events now include a compacted store, an owner that misses the erasure, and one that is being filled again.

`DiskScan` reads each file by its header and follows no manifest. Before each erasure it must find the words, both notes, the id, the digest or the block, the signature on an owner and a second hub, and the mapped indexes of checks.
Afterwards only the id may be left, in the run log, verdicts' files and result segments. Seeds 1 to 4 found nothing else. With late orders, it showed the remainder of [900](bugs/900.md).

- A signature is told by its record's number of tokens, which no other record has.
- Our first search for digests found none even before the erasure. It had hashed the words, and not the tokeniser's tokens.
- These histories are too small to defer pairs, so `ErasedDeferredPairsTest` covers those files.
- Nor do they fill a spool of checks. By reading, it has only ids and scores, has no name, and closes with its call.
- The digests in the record's verdict are read before the erasure. The scan must find their bytes then, and nowhere afterwards.
- The sums of an undecided pair are saved in one piece with its tokens, and go with them, as `ErasedDeferredPairsTest` shows for the tokens.
- The scan does not decode the hashes in plans and postings. The manual lists those under "What stays", so no promise rests on them.

## Judged by reading

- **Repairs between runs.** `SegmentRepair` asks a quorum after it has its tickets, and an erasure voids them. A copy that is finished after a run uses the standby's ticket, which an erasure voids too. We found no way past either.
- **An erased id stays in histories and the trail.** The manual lists that under "What stays", and the scan found it nowhere else. No promise is broken.
- **A silent member keeps an erasure incomplete, and open runs fail.** The manual says both. A silent disk cannot be shown to be clean, and an open run may have a cutoff with the record.
