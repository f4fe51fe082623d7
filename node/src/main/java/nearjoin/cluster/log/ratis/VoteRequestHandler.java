package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.protocol.RaftServerProtocol;

/**
 * Answers a candidate: first by the {@link RecoveryProtocol}'s floor, and then by Raft's own rules.
 */
record VoteRequestHandler(RecoveryProtocol recovery) {
  RequestVoteReplyProto cast(Receivers voter, RequestVoteRequestProto request) throws IOException {
    if (refusal(request).isEmpty() && needsFloor(request, voter.own().get())) {
      return castByFloor(request, voter);
    }
    try {
      return castIfKnown(voter.server(), request);
    } catch (ServerNotReadyException outsideItsOwnGroup) {
      return castByFloor(request, voter);
    }
  }

  /**
   * For a candidate whose own entry into the group may be uncommitted. The best log need not name
   * it, so after a lost disk, the floor might not cover a vote for it.
   */
  RequestVoteReplyProto castIfKnown(RaftServerProtocol server, RequestVoteRequestProto request)
      throws IOException {
    Optional<RequestVoteReplyProto> refusal = refusal(request);
    if (refusal.isPresent()) {
      return refusal.get();
    }
    // Ratis ignores a vote that shows an empty log. Above the floor such a vote is sound, and the
    // one intact disk of three needs it.
    return server.requestVote(request).toBuilder().clearLastEntry().build();
  }

  private static boolean needsFloor(RequestVoteRequestProto request, PeerLogStatus own) {
    return own.inReconfiguration() || isFromNewcomer(request, own);
  }

  /** Whether the candidate became a voter in a part of the log that this one lacks. */
  private static boolean isFromNewcomer(RequestVoteRequestProto request, PeerLogStatus own) {
    return !own.voters().contains(request.getServerRequest().getRequestorId().toStringUtf8())
        && lastEntry(request).compareTo(own.last()) > 0;
  }

  /**
   * Ratis, unlike Raft, refuses a candidate that its own log does not name, and casts no vote at
   * all after a start on a log that leaves this voter out. Nor does it know {@link
   * LocalMembership#leastForVote}. An election may need any of these votes, so the floor casts it
   * instead.
   */
  private RequestVoteReplyProto castByFloor(RequestVoteRequestProto request, Receivers voter) {
    long term = request.getCandidateTerm();
    if (request.getPreVote()) {
      return voteReply(request, isUpToDate(request, voter.membership()), term);
    }
    boolean unspent = recovery.raiseTo(term);
    // Only now can Ratis neither stand in this term nor get further in an earlier one.
    boolean upToDate = isUpToDate(request, voter.membership());
    // Last, since it throws if the log has begun to close, and so may have looked shorter.
    PeerLogStatus settled = voter.own().get();
    boolean granted = unspent && settled.term() < term && upToDate;
    if (granted) {
      voter.votes().spend(term);
    }
    return voteReply(request, granted, Math.max(term, settled.term()));
  }

  /** A refusal names the floor's term, so that the candidate's next election lies above it. */
  Optional<RequestVoteReplyProto> refusal(RequestVoteRequestProto request) {
    Optional<RecoveryProtocol.Floor> floor = recovery.floor();
    if (floor.isPresent()
        && floor
            .get()
            .allowsVote(request.getCandidateTerm(), request.getPreVote(), lastEntry(request))) {
      return Optional.empty();
    }
    return Optional.of(voteReply(request, false, recovery.term()));
  }

  private static RequestVoteReplyProto voteReply(
      RequestVoteRequestProto request, boolean granted, long term) {
    RaftRpcReplyProto.Builder header =
        RaftRpcReplyProto.newBuilder().setReplyId(request.getServerRequest().getReplyId());
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(header.setSuccess(granted))
        .setTerm(term)
        .build();
  }

  private static boolean isUpToDate(RequestVoteRequestProto request, LocalMembership membership) {
    return lastEntry(request).compareTo(membership.leastForVote()) >= 0;
  }

  private static LogPosition lastEntry(RequestVoteRequestProto request) {
    return new LogPosition(
        request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
  }
}
