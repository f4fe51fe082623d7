package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Sends Ratis's four requests to other voters' {@link RaftInbox}es, as far as the {@link
 * RecoveryProtocol} allows.
 */
final class RaftLink implements RaftServerRpc {
  private final Transport transport;
  private final RecoveryProtocol recovery;
  private final VoteRequestHandler voteHandler;
  private final Quiescence quiescence;
  private final Timing timing;
  private final RaftInbox inbox;
  private final HistoryCheck history;
  private final Set<String> appending = ConcurrentHashMap.newKeySet();
  private volatile @Nullable SnapshotRetries snapshotRetries;
  private volatile BooleanSupplier joining = () -> false;
  private volatile BooleanSupplier unsureOfVoters = () -> false;

  RaftLink(Transport transport, RecoveryProtocol recovery, Quiescence quiescence, Timing timing) {
    this.transport = transport;
    this.recovery = recovery;
    this.voteHandler = new VoteRequestHandler(recovery);
    this.quiescence = quiescence;
    this.timing = timing;
    this.history = new HistoryCheck(transport, timing);
    this.inbox = new RaftInbox(transport, recovery, quiescence, history);
  }

  HistoryCheck history() {
    return history;
  }

  void deliverTo(Receivers receivers, LogStateMachine machine) {
    snapshotRetries = new SnapshotRetries(machine, timing);
    unsureOfVoters = receivers::isUnsureOfVoters;
    // Of those in a reconfiguration, only one that is being added ever asks for votes.
    joining = () -> receivers.own().get().inReconfiguration();
    inbox.deliverTo(receivers);
  }

  /** Standing for election is a vote for oneself, so it meets the same test. */
  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (unsureOfVoters.getAsBoolean()) {
      throw new IOException(transport.self() + " is not sure who the voters are.");
    }
    Optional<RequestVoteReplyProto> refusal = voteHandler.refusal(request);
    Route route = joining.getAsBoolean() ? RaftRoutes.VOTE_IF_KNOWN : RaftRoutes.VOTE;
    return refusal.isPresent()
        ? refusal.get()
        : RequestVoteReplyProto.parseFrom(send(request.getServerRequest(), route, request));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    if (request.getLeaderTerm() < recovery.term()) {
      return RaftInbox.outdated(recovery.term());
    }
    if (!request.hasPreviousLog() && firstIndexSent(request) > 0) {
      // The entry before was purged meanwhile. The follower would throw, and Ratis repeat this very
      // request for ever. A miss makes it send its snapshot.
      return AppendEntriesReplyProto.newBuilder()
          .setResult(AppendResult.INCONSISTENCY)
          .setNextIndex(firstIndexSent(request) - 1)
          .build();
    }
    // Commit infos, half of a heartbeat, serve only watch requests and a purge rule. We use
    // neither.
    AppendEntriesRequestProto.Builder lean = request.toBuilder().clearCommitInfos();
    if (!request.hasPreviousLog()) {
      // A Ratis follower counts such a request from index 1, not 0. It would commit one entry more
      // than was compared with the leader's, and never recover if that entry differs.
      lean.setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndexSent(request)));
    }
    String follower = request.getServerRequest().getReplyId().toStringUtf8();
    appending.add(follower);
    AppendEntriesReplyProto reply =
        quiescence.send(lean.build(), way(RaftRoutes.APPEND), way(RaftRoutes.LULL));
    appending.remove(follower);
    Optional.ofNullable(snapshotRetries).ifPresent(retries -> retries.succeeded(follower));
    if (request.getInitializing() && reply.getResult() == AppendResult.NOT_LEADER) {
      heedTermOfNewcomer(reply.getTerm());
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    InstallSnapshotReplyProto reply =
        InstallSnapshotReplyProto.parseFrom(
            send(request.getServerRequest(), RaftRoutes.SNAPSHOT, request));
    if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
      heedTermOfNewcomer(reply.getTerm());
    }
    return reply;
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        send(request.getServerRequest(), RaftRoutes.TAKE_OVER, request));
  }

  /** Ratis calls this after a failed append, which it pauses after, or a failed snapshot. */
  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {
    SnapshotRetries retries = snapshotRetries;
    if (!appending.remove(peer.toString()) && retries != null) {
      retries.failed(peer.toString());
    }
  }

  /**
   * A Ratis leader ignores the higher term of a voter that it is adding, and so would be refused
   * for ever. The floor passes that term on with its next heartbeat to any other voter.
   */
  private void heedTermOfNewcomer(long term) {
    recovery.raiseTo(term);
  }

  private Quiescence.Way way(Route route) {
    return request ->
        AppendEntriesReplyProto.parseFrom(send(request.getServerRequest(), route, request));
  }

  private static long firstIndexSent(AppendEntriesRequestProto request) {
    return request.getEntriesCount() == 0 ? -1 : request.getEntries(0).getIndex();
  }

  private static long lastIndexSent(AppendEntriesRequestProto request) {
    return request.getEntriesCount() == 0 ? -1 : request.getEntriesList().getLast().getIndex();
  }

  private byte[] send(RaftRpcRequestProto header, Route route, MessageLite request)
      throws IOException {
    try {
      String peer = header.getReplyId().toStringUtf8();
      return transport.call(peer, route, request.toByteArray(), timing.patience());
    } catch (NearjoinException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public RpcType getRpcType() {
    return new RpcOverTransport();
  }

  /** Ratis only prints it: peers are reached by name. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(transport.self(), 0);
  }

  // The transport owns the connections, so their life cycle needs nothing here.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void close() {}
}
