# 250. An office that enrols after the founders have gone never finds the voters

**Found by** a tester of the operator's tools.

**How it showed.** After all founding voters had been replaced and retired, a new office enrolled, never became ready, and every run waited for it.

**Cause.** The signer sent its own `founding.json`, which named only the first day's members.

**Fix.** Once the voters differ from that file's, it sends a file with the present members.

**Cost.** Nodes' founding files may differ. They are only used to find the voters, and to found a log when no roster is left.

**Test.** `EnrolmentTest.aNewOfficeIsToldThePresentVoters`. The tester's script exits 0.

Status: fixed
