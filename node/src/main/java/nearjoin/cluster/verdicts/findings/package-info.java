/**
 * What has become of the records of a confirmed duplicate in later runs.
 *
 * <p>When a confirmed cluster gains a record, the others keep their findings: see {@link
 * nearjoin.cluster.verdicts.model.Precedence}.
 *
 * <p>A pair stays confirmed while its own verdict holds, even if its cluster is judged distinct,
 * unless that verdict was given on a whole cluster of two. A lapsed confirmation no longer counts
 * once the pair gets another verdict, or its cluster is judged distinct. A record with no other
 * pair is then neither reopened nor fixed. Nor are records that return to text that was judged
 * unsure.
 *
 * <p>A change of settings fixes nothing. If records have changed too, they are compared under the
 * settings in which the verdict last held, and under those of the run before if another
 * confirmation still had the pair there. A pair that neither those nor the run before had is
 * compared under the settings that the auditor saw. A record is fixed once all its pairs have
 * ended. Once the latter settings are back, or looser ones, a record that still has no match is
 * fixed. In the night in which an office retires or accepts a loss, a record whose only partners
 * were there is fixed only by its deletion. For the nights after either, see {@link
 * nearjoin.cluster.verdicts.findings.LaterEdits}.
 *
 * <p>A fixed finding names a former partner. All are stored for a record with up to 16 outside a
 * block, and otherwise one, for the first 5,000 such records of a cluster. Beyond those, it names
 * none.
 */
package nearjoin.cluster.verdicts.findings;
