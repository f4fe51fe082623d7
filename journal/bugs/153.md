# 153. `trail` runs out of memory after a month of worklist exports

**Found by** the tester under stress.

**How it showed.** After 32 exports of 50,000 pairs, the command exited 1 with 256 MB of heap.

**Cause.** It held all entries as JSON trees in order to sort them.

**Fix.** `TrailOutput` keeps them in a temporary file, and only their times and places on the heap. The table repeats its header after 10,000 rows.

**Cost.** The command needs a temporary folder.

**Test.** `TrailOutputTest` checks the output, but not the heap. `stress_trail_runs_out_of_memory_after_worklists` exits 0.

Status: fixed
