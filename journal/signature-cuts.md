# Which cuts to make

**Problem.** Cuts spread an owner's load, and each costs bytes. A model made every cut that it could find: on `dense`, 20% more bytes.

**What a cell costs.** Records near a cut go both ways. Halving a batch costs each signature a bit of its free order. And each office opens a connection to each owner every night, 2 KB. At 1,000 offices that last cost is the largest: about a seventh of a night for each owner.

Leaves in percent of the records, and what is sent in all, measured on the half of a sample of 8,000 that the cuts were not learnt from:

| Records | After 3 cuts | After 14 |
|---|---|---|
| `national`, 1,000 offices | 61, 16, 15, 9; 103% | Largest 17; 108% |
| `dense` | 78, 10, 8, 4; 102% | Largest 14; 112% |
| `mixed` | 35, 25, 20, 20; 102% | Largest 19; 103% |

The first cuts only peel small families off, so a cell may be several leaves, and the search goes on for eight cuts after the last gain.

**Choice.** The least product of bytes and a power of time, over a first run and a night. At a power of 0.15, the stand-in with every link at 10 Mbit/s stayed one cell, and an estimated 10 minutes. At 0.2, with a little more of a night's bytes taken as fixed:

| 50 million `national` records on 1,000 offices | Cells | Sent | Estimated first run |
|---|---|---|---|
| One link at 100 Mbit/s, the rest at 10; 32 cores each | 1 | 100% | 2 minutes |
| All at 10 Mbit/s | 2 | 101% | 5 minutes |
| One at 100 Mbit/s; one core each | 4 | 102% | 7 minutes, not 33 |

Beside a link of 100 Mbit/s, an owner at 10 takes 9% of the load for 14% more bytes each night, so none is added. Learning takes about 2 seconds of CPU.

**The model's constants** come from the owner's first join on a busy machine: about 20 microseconds a signature at 1 to 5 million, and a night a quarter of that for each old one. It knows nothing of crowds, of memory or of thresholds other than 0.8.
On Taiwan's sales, which have more pairs than records, it foretold 16 seconds for a run that took minutes on a loaded machine.
