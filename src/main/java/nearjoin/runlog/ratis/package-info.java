/**
 * The run log on Apache Ratis, loaded only on voters.
 *
 * <p>Ratis's messages travel over the node's own transport, so they share its port, TLS, byte count
 * and faults. On the way they pass the {@link nearjoin.runlog.ratis.Admission}, which adds what
 * Raft assumes and a disk cannot promise: that a voter has forgotten nothing.
 *
 * <p>They leave by the {@link nearjoin.runlog.ratis.RaftLink} and arrive at the {@link
 * nearjoin.runlog.ratis.RaftInbox}. From there, {@link nearjoin.runlog.ratis.Ballots}, {@link
 * nearjoin.runlog.ratis.Follower} and {@link nearjoin.runlog.ratis.SnapshotInstaller} hand them to
 * Ratis, and make up for the places where it departs from Raft.
 */
package nearjoin.runlog.ratis;
