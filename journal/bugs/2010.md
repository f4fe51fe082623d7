# 2010. An office on old disks took writes while its witness was down

**Found by** a tester of 46065827, with real processes.

**How it showed.** Of two witnesses one was needed, and the one that knew was down. The other confirmed new writes under lost numbers, so the backup no longer mended the office.

**Cause.** Writes did not wait for complete evidence. That is safe only if any two write quorums share a witness.

**Fix.** After a start, an office writes only once it has heard a witness from every set that may hold a write. Where its panel's quorums meet, its reports see to that. `voter trust OFFICE` waives that for writes, and not for cutoffs.

**Cost.** Such an office that restarts beside an absent witness serves only reads.

**Test.** `OneWitnessLossTest.anOfficeThatStartsBesideAnAbsentWitnessWritesOnlyIfTrusted`.

Status: fixed
