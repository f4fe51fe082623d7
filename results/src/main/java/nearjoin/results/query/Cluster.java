package nearjoin.results.query;

/**
 * Records that pairs connect. In a chain, its two ends need not be a pair themselves.
 *
 * @param number its place in the run's list of clusters, from 1
 * @param records the result's numbers for them, ascending
 * @param fresh whether it has gained, lost or changed a record since the night before
 * @param lowestPercent the score of its weakest pair, rounded down
 */
public record Cluster(
    int number, int[] records, long pairs, boolean fresh, int lowestPercent, int highestPercent) {}
