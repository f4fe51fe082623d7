package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Takes other voters' requests one at a time, as far as the {@link RecoveryProtocol} allows. */
final class RaftInbox {
  private final Transport transport;
  private final RecoveryProtocol recovery;
  private final VoteRequestHandler voteHandler;
  private final Quiescence quiescence;
  private final HistoryCheck history;

  RaftInbox(
      Transport transport, RecoveryProtocol recovery, Quiescence quiescence, HistoryCheck history) {
    this.history = history;
    this.transport = transport;
    this.recovery = recovery;
    this.voteHandler = new VoteRequestHandler(recovery);
    this.quiescence = quiescence;
  }

  void deliverTo(Receivers receivers) {
    RaftServerProtocol server = receivers.server();
    serve(RaftRoutes.VOTE, bytes -> voteHandler.cast(receivers, hearCandidate(bytes)));
    serve(RaftRoutes.VOTE_IF_KNOWN, bytes -> voteHandler.castIfKnown(server, hearCandidate(bytes)));
    Quiescence.Way toSelf = request -> append(receivers, request);
    serve(
        RaftRoutes.APPEND,
        bytes -> quiescence.take(AppendEntriesRequestProto.parseFrom(bytes), toSelf));
    serve(
        RaftRoutes.LULL,
        bytes -> quiescence.repeat(AppendEntriesRequestProto.parseFrom(bytes), toSelf));
    serve(
        RaftRoutes.SNAPSHOT,
        bytes -> install(receivers, InstallSnapshotRequestProto.parseFrom(bytes)));
    serve(
        RaftRoutes.TAKE_OVER,
        bytes -> server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(bytes)));
  }

  static AppendEntriesReplyProto outdated(long newerTerm) {
    return AppendEntriesReplyProto.newBuilder()
        .setResult(AppendResult.NOT_LEADER)
        .setTerm(newerTerm)
        .build();
  }

  private RequestVoteRequestProto hearCandidate(byte[] request) throws IOException {
    quiescence.end();
    return RequestVoteRequestProto.parseFrom(request);
  }

  /** A leader below the floor is told the floor's term, as Raft would tell it, and steps down. */
  private synchronized AppendEntriesReplyProto append(
      Receivers receivers, AppendEntriesRequestProto request) throws IOException {
    long term = floorTerm();
    checkHistory(request.getServerRequest(), request.getLeaderTerm(), receivers);
    try {
      return request.getLeaderTerm() >= term
          ? receivers.follower().append(request)
          : outdated(term);
    } finally {
      receivers.membership().standOnlyIfListed();
    }
  }

  private InstallSnapshotReplyProto install(
      Receivers receivers, InstallSnapshotRequestProto request) throws IOException {
    long term = floorTerm();
    checkHistory(request.getServerRequest(), request.getLeaderTerm(), receivers);
    try {
      return request.getLeaderTerm() >= term
          ? receivers.snapshots().install(request)
          : InstallSnapshotReplyProto.newBuilder()
              .setResult(InstallSnapshotResult.NOT_LEADER)
              .setTerm(term)
              .build();
    } finally {
      receivers.membership().standOnlyIfListed();
    }
  }

  private void checkHistory(RaftRpcRequestProto header, long leaderTerm, Receivers receivers)
      throws IOException {
    try {
      history.requireFollowable(header.getRequestorId().toStringUtf8(), leaderTerm, receivers);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (NearjoinException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private long floorTerm() {
    return recovery
        .floor()
        .orElseThrow(
            () ->
                new NearjoinException(
                    ErrorCode.NOT_READY,
                    transport.self() + " has not yet learnt what it may have forgotten."))
        .term();
  }

  private interface Delivery {
    MessageLite deliver(byte[] request) throws IOException;
  }

  private void serve(Route route, Delivery delivery) {
    transport.serve(route, (_, request) -> deliverInTurn(delivery, request));
  }

  /**
   * Ratis stores an append after it has let go of its lock. Meanwhile it takes any append with the
   * same first index for a repeat, and acknowledges it unstored, whatever its term or length.
   */
  private synchronized byte[] deliverInTurn(Delivery delivery, byte[] request) {
    try {
      return delivery.deliver(request).toByteArray();
    } catch (IOException e) {
      throw new NearjoinException(ErrorCode.NOT_READY, e.toString(), e);
    }
  }
}
