/**
 * Auditors' verdicts, with their history.
 *
 * <p>A verdict is about a {@link nearjoin.cluster.verdicts.Subject}: the offices and ids of a pair
 * or a cluster. All that happens to it is a {@link nearjoin.cluster.verdicts.VerdictEvent}. Events
 * go through the run log, and the leader moves them on into immutable {@link
 * nearjoin.cluster.verdicts.VerdictFile}s, which every voter keeps.
 *
 * <p>A verdict holds in a run that names the record versions on which it was given. When a run
 * names others, the {@link nearjoin.cluster.verdicts.VerdictCarrier} asks the offices whether the
 * tokens are the same, and logs that the verdict was carried over or has lapsed. So reading asks no
 * office.
 *
 * <p>The carrier has both versions tokenised under the new run's settings, so a change of the
 * tokeniser lapses nothing. Nor does a rule's new name: see {@link
 * nearjoin.cluster.verdicts.Handover}. Verdicts of releases up to 0.3.0 were part of the run log's
 * state: the leader imports each for which some kept run has the subject, and tries the others
 * against each later run.
 */
package nearjoin.cluster.verdicts;
