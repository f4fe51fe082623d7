# 2010. An office on old disks took writes while its witness was down

**Found by** a tester of 46065827, with real processes.

**How it showed.** Of two witnesses one was needed, and the one that knew was down. The other confirmed new writes under lost numbers, so the backup no longer mended the office.

**Cause.** Writes did not wait for complete evidence. That is safe only if any two write quorums share a witness.

**Fix.** After a start, an office needs complete evidence before it writes, unless it has one panel whose quorums meet. `voter trust OFFICE` waives that for writes, and not for cutoffs.

**Cost.** Such an office that restarts beside an absent witness serves only reads.

**Test.** `OneWitnessLossTest.anOfficeThatStartsBesideAnAbsentWitnessWritesOnlyIfTrusted`.

Status: fixed
