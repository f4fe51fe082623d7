/**
 * What has become of a confirmed duplicate's records in a run where the verdict does not hold.
 *
 * <p>That follows from the verdict, the run's result and settings, and the {@link
 * nearjoin.verdicts.model.Presence} of each record at the run's cutoff. The runs between do not
 * count, so a night that was missed leaves nothing wrong.
 *
 * <p>A lapsed confirmation no longer counts for a pair that has had another verdict since, or whose
 * cluster was judged distinct. A record with no other pair then has no finding.
 *
 * <p>A finding names a former partner. All are stored for a record with up to 16 outside a block,
 * and otherwise one, for the first 5,000 such records of a cluster. Beyond those, it names none.
 */
package nearjoin.verdicts.findings;
