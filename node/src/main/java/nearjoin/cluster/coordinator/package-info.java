/**
 * Drives runs, on whichever voter leads, and keeps their results on every voter.
 *
 * <p>The {@link nearjoin.cluster.coordinator.Coordinator} starts a {@code RunDriver} for the oldest
 * unfinished run. The driver logs every office's cutoff, calls the join, has the result synced on a
 * majority of voters, counts the bytes, and publishes with one entry. It remembers nothing that the
 * run log does not hold, so the next leader just starts a driver of its own.
 *
 * <p>Runs overlap while offices are away. A queued run begins once those under way wait for an
 * office, and have offered an interim result or had 90 seconds to do so. Once 30 are open, each new
 * night fails a scheduled run between the oldest and the newest. A publication fails older
 * scheduled runs as superseded, but waits for one that was asked for by hand.
 *
 * <p>An interim result has each pair as of the newest run that both its offices have reached, and
 * each member of a block as of its own office's newest cutoff. After a change of rules, an absent
 * office's published pairs stay only where just a name or threshold changed. The result stays until
 * its run or a later one is published, or a record is erased.
 */
package nearjoin.cluster.coordinator;
