# 210. `erase` passes over a damaged result

**Found by** the tester of the operator's tools.

**How it showed.** With one file of a kept result damaged, `erase` exited 0, and the result's other files kept the record's words.

**Cause.** Results that could not be opened were skipped.

**Fix.** The receipt names such a run, and is not complete.

**Cost.** The erasure stays open until that run is mended or no longer kept.

**Test.** `EraserTest.aKeptResultThatNoVoterHasIntactIsNamed`. The tester's script exits 0.

Status: fixed
