# 2036. A lost voter stayed a witness after its replacement

**Found by** a tester of 46065827, with real processes.

**How it showed.** One more absence then stopped the voters' writes.

**Cause.** As the first non-voter by name, it became their spare.

**Fix.** A replaced voter that does not answer is suspended at once, until it has been back for ten minutes. See [2029](2029.md).

**Cost.** None.

**Test.** `LostWitnessTest.aLostVoterIsNoWitnessOnceItIsReplaced`.

Status: fixed
