# 2139: An unfit head takes the only copy of every segment

**Found by.** A tester of 46065827. After its retirement, the offices sent everything again.

**Cause.** `SliceChoice` looked the head's site up among the fit hubs, found none, and so listed every neighbour as leaving.

**Fix.** It takes the head's fit neighbours from the pool.

**Cost.** None known.

**Test.** `SliceChoiceTest`.

Status: fixed
