/**
 * The right answer, found on one machine, and the check of a published run against it.
 *
 * <p>The oracle shares the tokeniser with the cluster, and none of its order, filters or
 * verification. It is also the rival that the cluster is timed against, so it is built for speed:
 * {@code Corpus} turns records into sorted numbers, {@code PrefixIndex} lists the records under
 * each early token, and each list is joined on its own, on any core. A pair is reported by the list
 * of its first common token alone, so nothing is remembered about pairs, and billions of them fit
 * in a {@link nearjoin.lab.oracle.PairTally}.
 */
package nearjoin.lab.oracle;
