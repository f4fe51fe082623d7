# 2460: Distinct voids a confirmation with which it shares no pair

**Found by.** A reader of the fix of [2107](2107.md).

**How it showed.** A and B each matched X, but not each other, and the three were confirmed. X was replaced by Y, and that cluster was marked distinct. When X returned, its confirmation was void, though nobody had denied one of its pairs.

**Cause.** Any two shared records of different offices passed for a shared pair. The test model had the same shortcut.

**Fix.** A verdict of duplicate or distinct on a cluster now stores its pairs. *Distinct* voids a confirmation only through a pair that it had, and that the confirmation covers or covered. `VerdictModel` keeps what was said of each single pair.
The pairs are not stored between two records that each have over 16 partners, beyond a cluster's first 5,000 records, or by earlier releases. There any two may have been a pair, and the cluster goes back to an auditor.

**Cost.** From cluster version 4 on, a few bytes for each pair of a distinct cluster, and at most 300 KB. The verdict index is rebuilt once.

**Test.** `GrownClustersTest.twoSharedRecordsVoidNothingUnlessBothClustersPairThem`, whose three cases failed before the fix.

**What remains.** Two records that each had over 16 partners in a distinct cluster pass for a pair of it. A confirmation in which they really are one is then void, and must be given again. To tell would take all of a cluster's pairs, whose number grows with the square of its size. `GrownClustersTest.twoUnpairedRecordsWithManyPartnersVoidNothing` shows it.

Status: open
