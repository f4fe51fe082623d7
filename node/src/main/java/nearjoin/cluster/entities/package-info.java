/**
 * Keeps each run's {@link nearjoin.entities.EntityTable} on the voters.
 *
 * <p>The leader's {@link nearjoin.cluster.entities.EntityPublisher} decides which verdicts and
 * links count, once the run's result is built. Every voter makes the table from that, and copies it
 * only if it cannot. A majority has synced it before the entry that publishes the run names it.
 *
 * <p>Pairs never wait for entities that cannot be made. Such a run is published without any, and
 * the run log goes on naming the last table, from which a later run continues.
 */
package nearjoin.cluster.entities;
