# 239. An erasure that has not reached its office erases a record written later

**Found by** the tester of the fixes to late requests.

**How it showed.** With the office cut off, `erase` was interrupted after 22 s. A record that the office then saved under that id was erased when the link came back. So was one whose erasure was repeated under the same key after a 207.

**Cause.** The rest of [179](179.md). The key's bound is logged only once the office answers, and after its first 202 the job takes its client to be there for ever.

**Fix.** None yet. Left to try: log the key first, refuse a known key whose try ended without a bound, and answer 202 only once the bound is logged.

**Test.** `WaitingErasureTest` is expected to fail. It shows the repeat, not the interrupted command.

Status: open
