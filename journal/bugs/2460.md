# 2460: Distinct voids a confirmation with which it shares no pair

**Found by.** A reader of the fix of [2107](2107.md).

**How it showed.** A and B each matched X, but not each other, and the three were confirmed. X was replaced by Y, and that cluster was marked distinct. When X returned, its confirmation was void, though nobody had denied one of its pairs.

**Cause.** Any two shared records of different offices passed for a shared pair. The test model had the same shortcut.

**Fix.** A verdict of duplicate or distinct on a cluster now stores its pairs. *Distinct* voids a confirmation only through a pair that it had, and that the confirmation covers or covered. `VerdictModel` keeps what was said of each single pair.
The first fix listed only up to 16 partners of 5,000 records, and any other two passed for a pair. We had thought that all pairs take quadratic room. They do not: like a result, a `PairGraph` keeps a block as its members' differences, with numbers in place of tokens. The leader adds it to earlier releases' verdicts, from any result that shows them.
If none does, nothing can tell which pairs were judged. The confirmation is then set aside, and its cluster goes back to an auditor.

**Cost.** From cluster version 4 on, a few bytes for each listed pair of a distinct cluster, and for each difference of a block's member. A reader decodes the graph for each confirmation that shares two records with it. That was not timed.

**Test.** `GrownClustersTest.twoSharedRecordsVoidNothingUnlessBothClustersPairThem` failed before the first fix. `twoRecordsWithManyPartnersVoidOnlyIfTheyWerePaired` failed before the second, with 17 and with 150 partners.

**What remains.** That last case: an earlier release's *distinct* that no kept run shows voids a confirmation that shares two records with it, even if it never paired them. Neither the verdict nor a result has its pairs, and offices need not keep the texts of a run that is gone. To assume that there was no such pair could merge records that an auditor called distinct. Every copy of the evidence is gone, so no system could tell, and the manual's fault model states it.
`GrownClustersTest.ifNoKeptRunShowsItAConfirmationWithTwoOfItsRecordsGoesBackToAnAuditor` holds that the cluster is listed as unjudged, and can be confirmed again.

Status: in the fault model
