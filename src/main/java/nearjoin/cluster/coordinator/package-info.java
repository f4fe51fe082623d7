/**
 * Drives runs, on whichever voter leads, and keeps their results on every voter.
 *
 * <p>The {@link nearjoin.cluster.coordinator.Coordinator} starts a {@code RunDriver} for the oldest
 * unfinished run. The driver logs every office's cutoff, calls the join, has the result synced on a
 * majority of voters, counts the bytes, and publishes with one entry. It remembers nothing that the
 * run log does not hold, so the next leader just starts a driver of its own.
 */
package nearjoin.cluster.coordinator;
