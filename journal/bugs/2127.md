# 2127. A join stalls on rows that share a key

**Found by** a tester of 46065827.

**How it showed.** Each of 2.4 million deeds named six parcels that begin with its office's code. The join stood at 98% on two threads, and had not ended after 17 minutes.

**Causes.**

1. A key's pairs were all tried, on one thread, however many rows it had. Only look-alikes made a key be given up.
2. All repeats of a rank had one symbol, so such a row stood ten times under one key, and a stranger's one symbol counted five times.
3. `Passages` wanted four different ranks, and so overlooked one that is repeated.

**Fix.** Each repeat has its own symbol, and counts for a passage. A key that takes over 256 steps for each entry becomes a group of its own, which the search splits by office, passage or rank: `OversizedKeys`.
Two rows of that group do not meet again under their other keys. `LocalOrder` is unchanged, since what it makes ordinary no longer stalls.

These are CPU seconds of a first join by `SharedRanks`, each one run on a very busy machine. Where both builds ended, they gave the same pairs.

| Rows | What they share | Before | After |
|---|---|---|---|
| 2.4 million | Nothing | 16 | 14 |
| | One office has a local rank six times | Stopped after 60 s | 17 |
| | A quarter of every office has a rank six times | Stopped after 60 s | 17 |
| | Half have one of 40 clauses of six ranks | 49 | 41 |
| 12 million | Nothing | | 43 |
| | One in 50 has a clause of six ranks | | 63 |
| | Half have one of 40 clauses | 534 | 388 to 434 |
| 32 million, in 2 GB | One in 50 has two ranks three times each | | 521, with as many pairs as were planted |

On real processes, one cell of 32 million such deeds, of which one in 50 also had a clause, took 1,043 s of its hub's CPU. `verify` found the same 143,685 pairs and scores as the run.

**Many middling clauses are still dear:** nine times a plain cell. Their rows have many keys that each stay just below the limit, so the cost of a row is bounded, but high.

| Also tried or considered | Outcome |
|---|---|
| `OversizedKeys` alone | Both stalls still took over 60 s. Repeated entries raised a key's allowance with them |
| 64 or 32 steps | 388 and 400 s for the 40 clauses, with more groups |
| Adding an oversized key's rows to the look-alikes | Not built. Thousands of unrelated keys would make one huge group that may not use keys |

**The registry's two stalled cells** had one thread working alone, and clauses of which three words go together in 4.9 million rows. That fits the first cause, but their rows were not replayed, so it is not shown.

**Test.** `SharedRanksTest`. Its large case had not ended after 330 s before the fix. Under an eager tuning every seeded test of the join gives keys up.

Status: fixed
