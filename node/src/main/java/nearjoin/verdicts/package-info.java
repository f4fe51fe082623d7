/**
 * Auditors' verdicts, with their history.
 *
 * <p>A verdict is about a {@link nearjoin.verdicts.model.Subject}: the offices and ids of a pair or
 * a cluster. All that happens to it is a {@link nearjoin.verdicts.model.VerdictEvent}. Events go
 * through the run log, and the leader moves them on into immutable {@link
 * nearjoin.verdicts.model.VerdictFile}s, which every voter keeps.
 *
 * <p>Each verdict, withdrawal or assignment is a {@link nearjoin.verdicts.model.Judgement} about
 * the tokens that its auditor saw. It keeps the {@link nearjoin.verdicts.model.Fact}s that tell
 * where it applies, so it needs no run to be kept. A subject shows the newest judgement that is
 * about its tokens, among those that {@link nearjoin.verdicts.model.RuleSuccession} counts for its
 * rule.
 *
 * <p>Reading asks no office. If the facts do not tell whether a judgement fits a subject, the
 * subject is <em>pending</em>, which is neither judged nor unjudged. The leader's {@link
 * nearjoin.verdicts.carrying.VerdictCarrier} then asks the offices, and logs the answer.
 *
 * <p>Verdicts of releases up to 0.3.0 were part of the run log's state: the leader imports each for
 * which some kept run has the subject, and tries the others against each later run.
 */
package nearjoin.verdicts;
