# 2331. A replaced office acknowledged writes that no run reads

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** Another process took an office's address and checked in. The first still acknowledged a write.

**Cause.** It looked at its address only every 30 seconds or five minutes ([731](731.md)).

**Fix.** A check-in names its process. When that changes, a witness refuses the next report, and the sender goes on only once that witness has found it at the address.
At first every process was looked for before its first write, which broke a test's bound on such checks. And the refusal followed from the last process's name, which the first one's own next check-in would put back.

**What remains.** Writes from before the successor's check-in are missing there, and it says so. A copy of a running machine's memory checks in as a new process once it has seen [a gap on its clock](2564.md). One that was made and started within ten seconds does not, and is found only when both write, or by the regular check within five minutes: see [2562](2562.md).
The witnesses hold the writes of that time, so the copy is then found to lack them.
Asking the address at every write would not close this, since the address can pass to the copy just after the answer.

**Cost.** After a restart, the first write waits for one check by each witness. It needs cluster version 4.

**Test.** `SucceededProcessTest` failed before. Its `noWriteIsAcknowledgedOnceSuchACopyHasTheAddress` is expected to fail.

Status: open
