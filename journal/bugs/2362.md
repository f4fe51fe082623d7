# 2362: Two brief failures of an owner count as one long absence

**Found by.** A tester of 46065827, in the code.

**Cause.** `CellAccount` kept the start of the first failure until the owner had finished. A second failure late in a long join thus moved the cell at once.

**Fix.** Only the times of failure add up. An owner that crashes again and again still loses its cell in the end.

**Test.** `CellAbsenceTest`, which failed before.

Status: fixed
