/**
 * The run log on Apache Ratis, loaded only on voters.
 *
 * <p>Ratis's messages travel over the node's own transport, so they share its port, TLS, byte count
 * and faults. On the way they pass the {@link nearjoin.cluster.log.ratis.RecoveryProtocol}, which
 * adds what Raft assumes and a disk cannot promise: that a voter has forgotten nothing.
 *
 * <p>They leave by the {@link nearjoin.cluster.log.ratis.RaftLink} and arrive at the {@link
 * nearjoin.cluster.log.ratis.RaftInbox}. From there, {@link
 * nearjoin.cluster.log.ratis.VoteRequestHandler}, {@link nearjoin.cluster.log.ratis.Follower} and
 * {@link nearjoin.cluster.log.ratis.SnapshotInstaller} hand them to Ratis, and make up for the
 * places where it departs from Raft.
 */
package nearjoin.cluster.log.ratis;
