# 2467: Erasing a pair's notes wipes those of another rule's cluster

**Found by.** The tester of the page and access.

**How it showed.** Two records were a cluster under one rule, and within a larger one under another. Erasing their notes also erased the larger cluster's.

**Cause.** The fix of [2156](2156.md) took every cluster with two of the records, under any rule.

**Fix.** It spares what counts only under another of the run's rules, and clusters that share only unpaired records.

**Cost.** Each rule needs its own call for its earlier clusters.

**Test.** The three cases of `NoteErasureTest` failed before the fix.

Status: fixed
