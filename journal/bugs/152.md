# 152. Under postings, a false census keeps a run busy

**Found by** the fuzzing of live nodes.

**How it showed.** An owner walked two thousand million ranks that did not exist.

**Cause.** It believed any count below the limit.

**Fix.** If a census claims over a million postings, the owner first asks the office about the last. A refusal fails the task, which is tried again, and ends the run if it repeats. The other half of the report, an owner that asks for ever, did not repeat: lasting refusals already end a request after three tries.

**Tried or considered.** No cap is sound. Several tokens of a record can share a key, so not even one key's count is bounded by the office's writes.

**Cost.** Each census is decoded twice, which was not timed, and a large one takes one more request.

**Test.** `FalseCensusTest`. Without the fix, its case of one huge count fails after half a minute, and its case of a misled owner passes. With the threshold at 0, `JoinTest` stays exact, and fails only its count of requests. There is no script.

Status: fixed
