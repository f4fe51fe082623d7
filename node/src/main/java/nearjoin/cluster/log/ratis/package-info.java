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
 *
 * <h2>What we assume of Ratis 3.3.1</h2>
 *
 * <p>Some of these workarounds reach into its internals, so {@code RatisAssumptionsTest} fails if
 * the build uses another version. Before you change the number, check each item against the new
 * source, and run {@code SimulationTest} with a few thousand seeds. An item's test drives real
 * Ratis, so it fails if the workaround no longer fits. journal/raft-over-our-transport.md tells how
 * most were found.
 *
 * <ul>
 *   <li>A linearizable read skips the quorum while the commit index stands still. Workaround:
 *       {@code RunLog.readConfirmed} commits an empty entry. Test: {@code RatisRunLogTest}.
 *   <li>It acknowledges, unstored, an append with the same first index as one under way.
 *       Workaround: {@code RaftInbox} delivers one request at a time. Test: {@code RaftLinkTest}.
 *   <li>An append that replaces or repeats entries drops newer lists of voters. Workaround: {@code
 *       Follower} delivers the first twice, and strips the second. Test: {@code RaftLinkTest}.
 *   <li>An append with no previous entry is counted from index 1. Workaround: {@code RaftLink}
 *       lowers its commit index. No test.
 *   <li>An append whose previous entry was just purged is repeated for ever. Workaround: {@code
 *       RaftLink} answers it as a miss. Test: {@code RaftLinkTest}.
 *   <li>After a miss, a leader goes back only to where the follower once was. Workaround: {@code
 *       Follower} names its commit index. Test: {@code RatisRunLogTest}.
 *   <li>After a failed write a follower stays up, and acknowledges the repeat. Workaround: {@code
 *       Follower} awaits the sync, and the log is reopened. Test: {@code LogDurabilityTest}.
 *   <li>It syncs no folder, nor a snapshot that it receives. Workaround: {@code
 *       LogStateMachine.flush} and {@code pause} do. Test: {@code LogDurabilityTest}.
 *   <li>A server that closes leaves requests unanswered. Workaround: {@code OpenLog.await}. Test:
 *       {@code LogDurabilityTest}.
 *   <li>It ignores votes from empty logs, and refuses a candidate that its log does not name.
 *       Workaround: {@code VoteRequestHandler}, {@code VoteFile}. Test: {@code VoterFaultsTest}.
 *   <li>It shuts down if it stands on a list that leaves it out. Workaround: {@code
 *       LocalMembership} pauses its elections. Test: {@code RemovalTest}.
 *   <li>Its close overlooks a candidate that wins meanwhile, and a leader that commits. Workaround:
 *       {@code LocalMembership.standNoMore}. Test: {@code CloseDuringElectionTest}, {@code
 *       CloseDuringCommitTest}.
 *   <li>A leader ignores the term of a voter that it adds. Workaround: {@code RaftLink} passes it
 *       on. Test: {@code RatisRunLogTest}.
 *   <li>A leader keeps a removed voter's sender, and does not replace one that fails early.
 *       Workaround: {@code RatisServer} gives up the lead. Test: {@code AdditionTest}, {@code
 *       NeglectedVoterTest}, {@code AbsentNewcomerTest}.
 *   <li>A leader elected during a change drops the old list at once. Workaround: {@code
 *       RatisServer} changes one voter at a time. Test: {@code VoterFaultsTest}.
 *   <li>A snapshot holds no voters, and the list sent with it may be newer. Workaround: {@code
 *       SnapshotInstaller} and {@code LogStart} use the snapshot's own. Test: {@code
 *       SnapshotInstallerTest}.
 *   <li>It installs a snapshot wrongly over a longer log, or during another's loading. Workaround:
 *       {@code SnapshotInstaller} cuts the log, and waits. Test: {@code SnapshotInstallerTest}.
 *   <li>An append throws if the first snapshot is written meanwhile. Workaround: {@code
 *       SnapshotStorage}. Test: {@code SnapshotStorageTest}.
 *   <li>A power cut can fall between the steps of an installation. Workaround: {@code LogStart}
 *       finishes or undoes it. Test: {@code SnapshotInstallerTest}.
 *   <li>A leader resends a snapshot without a pause, even its own damaged one. Workaround: {@code
 *       SnapshotRetries}, through {@code handleException}. Test: {@code UnreadableLogTest}.
 *   <li>A close waits for ever if applying an entry has thrown. Workaround: {@code LogStateMachine}
 *       halts without throwing. Test: {@code UnreadableEntryTest}.
 *   <li>Its reader does not tell damage from a failure to read, and may delete the file.
 *       Workaround: {@code SegmentFile} reads the format itself. Test: {@code
 *       RatisAssumptionsTest}, {@code UnreadableLogTest}.
 *   <li>It moves a term file into place even if writing it failed. Workaround: {@code TermFile}
 *       resets it. Test: {@code RatisAssumptionsTest}, {@code UnreadableLogTest}.
 *   <li>A candidate that cannot store its term never stands again. Workaround: {@code
 *       RatisServer.isStuck}. Test: {@code UnreadableLogTest}.
 *   <li>It refuses to start with other founders than those of its first start. Workaround: {@code
 *       LogStart} deletes its note of those. Test: {@code RatisAssumptionsTest}.
 *   <li>Applying a list of voters throws if that cannot be stored. Workaround: the log is reopened,
 *       and {@code RatisServer} closes only once all is applied. Test: {@code UnreadableLogTest}.
 *   <li>It has no call that raises the term. Workaround: {@code OpenLog.raiseTerm}, by reflection.
 *       Test: {@code RatisAssumptionsTest}.
 *   <li>A follower stands without a pre-vote only if its leader tells it to. Workaround: {@code
 *       RatisServer.standAgainst} asks in the leader's name. Test: {@code EarlyElectionTest}.
 *   <li>It shuts down after a pause of a minute, and takes 8 MB buffers. Workaround: {@code
 *       RatisSettings}. No test.
 * </ul>
 */
package nearjoin.cluster.log.ratis;
