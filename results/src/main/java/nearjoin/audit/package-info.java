/**
 * Checks a published run on a random sample, at any size.
 *
 * <p>A voter draws records, and every office compares them with all that it held at the run's
 * cutoff. The partners that the offices find must be the published ones. Some published pairs are
 * also scored again from their two records.
 *
 * <p>The scan has no filter and no token order, and hashes tokens in its own way. So it shares only
 * the store and the tokeniser with the joins, and cannot repeat a mistake of theirs.
 *
 * <p>Tokens travel as hashes of 40 bits, which may collide. So a disagreement is compared twice
 * more under other hashes, and is reported only if it shows every time.
 */
package nearjoin.audit;
