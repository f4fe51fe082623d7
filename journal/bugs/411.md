# 411. After a restart, `trail` exits 0 from a copy that has missed entries

**Found by** reading the fix of [398](398.md), and then a test.

**How it showed.** The mirror missed an entry. Before it had caught up, the data disk failed and the node restarted. The trail was read from the mirror, without that entry and without an error.

**Cause.** The gap was known only in memory, and on the disk that is gone. A failing disk can hold no sign of what it misses, and the reader took no sign for no gap.

**Fix.** Record the opposite fact. Whenever both copies are equal, at a start and about hourly, each gets a numbered checkpoint with the time. A copy whose number is two behind has been replaced or has gone back.
Unless this very process has seen both equal and the other miss nothing since, it then appends a lasting `GAP` entry from the other's checkpoint. While a copy is unreadable, the same doubt fails the read. `trail` exits 5 for either, and `--accept-gaps` lifts the first.

**Tried or considered.**
- Numbering the entries, so that holes show. A lost tail leaves no hole, and a clock that goes back files later numbers under earlier days, which a read with `--since` takes for holes.
- Beginning the gap at the last surviving entry. A copy can miss an entry and take later ones, so that is too late.
- A count of each node's entries in the run log. That is an entry for every read of a record, which an office that is cut off cannot log.

**Cost.** Every disk that is replaced while its node is down leaves a gap entry, though mostly nothing was lost. Four small synced files at a start and each hour with entries.
A disk that goes back by less than two checkpoints, and the loss of both disks, still show nothing.

**Test.** `AuditTrailTest.norAfterARestart`, and the three after it.

Status: fixed
