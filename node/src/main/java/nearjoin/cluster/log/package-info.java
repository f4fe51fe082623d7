/**
 * The run log: the few facts on which all nodes must agree, replicated among the voters.
 *
 * <p>Each {@link nearjoin.cluster.log.Entry} changes a {@link nearjoin.cluster.log.LogState} in the
 * same way on every voter, or is refused by all. A run is queued, begun, given each office's cutoff
 * once, and then either failed or published by one entry; {@link
 * nearjoin.cluster.log.RunStateMachine} holds those transitions. Large values stay out of the log,
 * which holds only their digests.
 */
package nearjoin.cluster.log;
