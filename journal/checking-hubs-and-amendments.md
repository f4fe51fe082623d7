# Checking hubs and amendments

**Problem.** Slices, standbys, amendments, streamed publication, pipelined writes and early elections were each tested alone. A tester who wrote none of them read them, and tried them together on processes.

**Method.** Three or four offices and three to five hubs ran on one busy machine, with slices forced and 5,000 to 30,000 records. Clients added, corrected, rewrote, deleted and revived records throughout, and up to four runs were open.
A new clause became common every six seconds, and older records already had some of its words, so they were signed again. Each complete run's pairs and scores were compared with a separate prefix filter at that run's cutoff.
Nine such clusters took 179,000 writes. All 342 complete runs were right, and 123 of them amended the plan. Two clusters had five voters and the deployed timeouts.

| Promise | What was done | Outcome |
|---|---|---|
| A lost or returning head costs no pair | Heads and standbys were killed, paused, cut off, emptied, retired, added and marked unfit, under one and two rules, and with a remote copy | Kept |
| A stale or damaged slice is caught | Working folders went back on one node and on most at once. Files were cut, changed and deleted | Kept |
| A run is complete under one order | Offices were away across amendments. Runs were cancelled, the plan renewed, a loss accepted, and the voters restored from before an amendment | Kept |
| Runs stay right after an erasure | 11 complete ones, some followed by the loss of a head | Kept. That it reaches copies and slices was only read |
| A run needs no particular hub | One stayed dead, paused or full until the open runs ended | Broken by a full leader: [732](bugs/732.md). A paused hub costs each run about 7 s |
| A used cluster of 0.5.0 upgrades node by node | Once with verdicts, credentials, `sync` and old backups. Once going on to hubs, amendments and faults | Kept |
| A retried pipelined write lands once | Three loads of 120,000 records met a kill, broken connections and absent witnesses | Kept. But `load` leaves a batch whose answer was lost out of "new or changed": twice it said 56,156 |
| A replaced office stops writing | A clone, a replacement, and a copy that gained the address later | The clone took no write. The replaced office stopped after 18 and 21 s. The third was [731](bugs/731.md) |
| A loss is stated from the last surviving write | A backup was restored among three offices | [733](bugs/733.md) |
| Publication's memory is bounded | Read | [730](bugs/730.md) |
| Those of `scripts/check-promises` | 100 s on sliced hubs, with kills, pauses, cuts and emptied folders | None broken, in 14,066 edits and 8 complete runs |

The other 34 runs failed with their reason: a cancellation, an erasure, or a number that restored voters had used before. The script at first took the last two for faults, and so ended three clusters early.

**Changed tests.** `RollbackScenario` had stopped fetching the records that it lists, which was less strict. It fetches them again, 16 at a time.
The new expectation in `BranchesTest` is the true fork. Its added calls of `noteWitnessed` match the program only where a majority of the witnesses answers, which hid 733.

**Not tried.** Interim results' contents, scheduled nights, rules by roles, results large enough for mapped scratch files, and a real snapshot of memory. Early elections were read and met, but not timed.
