package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.ReconfigurationInProgressException;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** A running Ratis server with one group, spoken to in our own terms. */
final class RatisServer implements AutoCloseable {
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

  private final ClientId client = ClientId.randomId();
  private final RaftServer server;
  private final RaftServer.Division division;
  private final OpenLog log;
  private final LocalMembership membership;
  private final VoteFile votes;
  private final Follower follower;
  private final SnapshotInstaller snapshots;
  private final Duration wait;
  private final long openedInEpoch;
  private volatile boolean closing;
  private volatile long termStoredAtNanos = System.nanoTime();

  /**
   * @param wait how long a write or a change of voters may take
   */
  RatisServer(
      String self,
      LogSetup setup,
      RaftProperties properties,
      RaftLink link,
      LogStateMachine machine,
      Duration wait)
      throws IOException {
    this.wait = wait;
    openedInEpoch = Epochs.at(setup.openedAtMillis());
    LogStart.prepare(setup.folder().resolve(GROUP.getUuid().toString()), setup, machine.disk());
    // Only a founder begins with a list of voters, and its log's own list wins.
    List<String> founders = setup.founders().contains(self) ? setup.founders() : List.of();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(self))
            .setGroup(RaftGroup.valueOf(GROUP, peers(founders)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(properties)
            .setParameters(RpcOverTransport.parameters(link))
            .setStateMachine(machine)
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP);
      log = new OpenLog(server, division, machine);
      log.syncFolders();
      membership = new LocalMembership(log);
      votes = new VoteFile(log.folder());
      follower = new Follower(log);
      snapshots = new SnapshotInstaller(log, follower, wait);
      link.deliverTo(
          new Receivers(server, follower, snapshots, membership, votes, this::statusWhileAlive),
          machine);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /** False once Ratis has shut itself down, or its disk has failed. */
  boolean alive() {
    return log.alive();
  }

  /**
   * Whether it must be reopened. A candidate that fails to store its term stays up, but never
   * stands again. Call it regularly, from one thread.
   */
  boolean isStuck() {
    if (!log.standsInUnstoredTerm()) {
      termStoredAtNanos = System.nanoTime();
    }
    return !alive()
        || follower.mustReopen()
        || System.nanoTime() - termStoredAtNanos > wait.toNanos();
  }

  /** Does nothing unless the term lies in a later epoch than Ratis's own. */
  void enterEpochOf(long term) {
    try {
      if (Epochs.of(term) > Epochs.of(division.getInfo().getCurrentTerm())) {
        log.raiseTerm(term);
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(log.folder(), e);
    }
  }

  boolean leads() {
    return alive() && division.getInfo().isLeaderReady();
  }

  /** A candidate that is held back still names the leader that it has lost. */
  Optional<String> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .filter(_ -> !division.getInfo().isCandidate())
        .map(RaftPeerId::toString);
  }

  /** During a change, both the old and the new. */
  List<String> voters() {
    return division.getRaftConf().getAllPeers(RaftPeerRole.FOLLOWER).stream()
        .map(peer -> peer.getId().toString())
        .toList();
  }

  PeerLogStatus status(boolean afterDamage) {
    LogPosition last = membership.endOfLog();
    return new PeerLogStatus(
        term(),
        last,
        voters(),
        alive() && division.getInfo().isLeader(),
        afterDamage && last.equals(LogPosition.NONE),
        membership.isInReconfiguration(),
        log.epochEndsBefore(last),
        Math.max(openedInEpoch, last.epoch() + 1));
  }

  /** Also after the close. */
  long term() {
    return Math.max(division.getInfo().getCurrentTerm(), votes.term());
  }

  /** That of the last entry which this voter may have acknowledged. Also after the close. */
  long syncedIndex() {
    return log.entries().getFlushIndex();
  }

  /** Returns the state machine's answer. */
  byte[] write(byte[] entry) throws InterruptedException {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(GROUP)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    return await(() -> server.submitClientRequestAsync(request))
        .getMessage()
        .getContent()
        .toByteArray();
  }

  void setVoters(Collection<String> voters) throws InterruptedException {
    requireOneStepTo(voters);
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            client, server.getId(), GROUP, CallId.getAndIncrement(), peers(voters));
    try {
      await(() -> server.setConfigurationAsync(request));
    } catch (NearjoinException e) {
      Throwable cause = e.getCause() instanceof ExecutionException run ? run.getCause() : null;
      // A Ratis leader that is elected during a removal keeps its sender to the removed voter, and
      // fails an assertion when that voter is added again.
      boolean hasStaleSender = cause instanceof IllegalStateException;
      // Once Ratis has given up on a silent newcomer, it owes that one no sender.
      Collection<String> owed =
          cause instanceof ReconfigurationTimeoutException ? voters() : voters;
      boolean isBlocked =
          cause instanceof ReconfigurationInProgressException && isAddingOneOutside(voters);
      if (hasStaleSender || isBlocked || owed.stream().anyMatch(this::neglects)) {
        giveUpLead(null, wait);
      }
      throw e;
    }
  }

  /** Ratis then deletes older snapshots and files of entries, in the background. */
  void takeSnapshot() throws InterruptedException {
    log.machine().requireSnapshot();
    SnapshotManagementRequest request =
        SnapshotManagementRequest.newCreate(
            client, server.getId(), GROUP, CallId.getAndIncrement(), wait.toMillis(), 1);
    await(() -> server.snapshotManagementAsync(request));
  }

  void deleteUnfinishedSnapshots() {
    snapshots.deleteUnfinished();
  }

  Path folder() {
    return log.folder();
  }

  void giveUpLeadIfNeglectingAVoter() throws InterruptedException {
    boolean neglected;
    // Ratis's own lock, under which it drops a leaving voter's sender and then its place in the
    // list.
    synchronized (division) {
      neglected = leads() && voters().stream().anyMatch(this::neglects);
    }
    if (neglected) {
      giveUpLead(null, wait);
    }
  }

  /**
   * Stands at once, unless that term is over. Ratis does so only when its leader hands over, so
   * this asks in the leader's name.
   */
  void standAgainst(String leader, long term) {
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP)))
            .setLeaderLastEntry(TermIndex.valueOf(term, 0).toProto())
            .build();
    synchronized (division) {
      try {
        if (!membership.isInReconfiguration() && !closing) {
          server.startLeaderElection(request);
        }
      } catch (IOException e) {
        throw notLeading(e);
      }
    }
  }

  /** Ratis commits nothing meanwhile, so no read is confirmed until the limit has passed. */
  void handOverTo(String successor, Duration limit) throws InterruptedException {
    giveUpLead(RaftPeerId.valueOf(successor), limit);
  }

  @Override
  public void close() {
    closing = true;
    membership.standNoMore();
    log.awaitAllApplied(wait);
    try {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Every majority of the old list must meet every majority of the new. {@link
   * LocalMembership#leastForVote} relies on that, and so does Ratis: a leader that is elected
   * during a change drops the old list at once.
   */
  private void requireOneStepTo(Collection<String> next) {
    List<String> now = voters();
    long changes =
        Stream.concat(now.stream(), next.stream())
            .filter(voter -> now.contains(voter) != next.contains(voter))
            .count();
    if (changes > 1) {
      throw new NearjoinException(
          ErrorCode.INTERNAL, "Voters change one at a time, not from " + now + " to " + next + ".");
    }
  }

  /**
   * Ratis does not replace a sender that fails before its voter is in the list. A busy leader then
   * never ends the change, and an idle one adds the voter and sends it nothing. Only a new term
   * mends a leader's senders.
   */
  private boolean neglects(String voter) {
    RoleInfoProto role;
    // Without its lock, Ratis fails an assertion here if the term ends meanwhile.
    synchronized (division) {
      role = division.getInfo().getRoleInfoProto();
    }
    return role.hasLeaderInfo()
        && leads()
        && !voter.equals(server.getId().toString())
        && followers(role).noneMatch(voter::equals);
  }

  /**
   * Ratis refuses every change while it waits for a newcomer to catch up, and gives up on a silent
   * one only once the log has been idle for a while. Nothing is logged of that wait, so it ends
   * with the term.
   */
  private boolean isAddingOneOutside(Collection<String> wanted) {
    synchronized (division) {
      // A voter that is being removed has a sender too, until its removal is committed.
      return division.getRaftConf().getLogEntryIndex() <= log.entries().getLastCommittedIndex()
          && followers(division.getInfo().getRoleInfoProto())
              .anyMatch(it -> !wanted.contains(it) && !voters().contains(it));
    }
  }

  /** Those to whom a leader sends entries. */
  private static Stream<String> followers(RoleInfoProto role) {
    return role.getLeaderInfo().getFollowerInfoList().stream()
        .map(follower -> follower.getId().getId().toStringUtf8());
  }

  /** A log that is being closed may look shorter than it is. */
  private PeerLogStatus statusWhileAlive() {
    PeerLogStatus status = status(false);
    if (!alive()) {
      throw new NearjoinException(ErrorCode.NOT_READY, server.getId() + " is closing its run log.");
    }
    return status;
  }

  /** Without a successor, the voters elect one. */
  private void giveUpLead(@Nullable RaftPeerId successor, Duration limit)
      throws InterruptedException {
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            client, server.getId(), GROUP, CallId.getAndIncrement(), successor, limit.toMillis());
    await(() -> server.transferLeadershipAsync(request));
  }

  private interface Submission {
    CompletableFuture<RaftClientReply> submit() throws IOException;
  }

  private RaftClientReply await(Submission submission) throws InterruptedException {
    try {
      RaftClientReply reply = submission.submit().get(wait.toMillis(), TimeUnit.MILLISECONDS);
      if (!reply.isSuccess()) {
        throw notLeading(reply.getException());
      }
      return reply;
    } catch (IOException | ExecutionException | TimeoutException e) {
      throw notLeading(e);
    }
  }

  private NearjoinException notLeading(@Nullable Exception cause) {
    return new NearjoinException(
        ErrorCode.NOT_LEADER, server.getId() + " does not lead a quorum of voters.", cause);
  }

  private static List<RaftPeer> peers(Collection<String> names) {
    return names.stream().map(name -> RaftPeer.newBuilder().setId(name).build()).toList();
  }
}
