package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Hands a leader's entries to Ratis, one request at a time, in forms that it gets right.
 *
 * <p>Above all, Ratis keeps its list of voters apart from its log, and two kinds of append make
 * that list fall behind: one that replaces entries, and one that repeats old entries. Elected on
 * such a list, a voter would bring back a group that others have left.
 */
final class Follower {
  private final OpenLog log;
  private volatile boolean rewriting;
  private volatile boolean mustReopen;

  Follower(OpenLog log) {
    this.log = log;
  }

  /** While true, the list of voters may be behind the log, and must not be stood on. */
  boolean isRewriting() {
    return rewriting;
  }

  /**
   * After a rewrite that broke off, only a start, which reads the log, is sure to mend the list.
   * That waits until a leader is heard, for a voter that starts cannot vote without one.
   */
  boolean mustReopen() {
    return mustReopen;
  }

  AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    AppendEntriesReplyProto reply = take(request);
    mustReopen = mustReopen || (rewriting && reply.getResult() == AppendResult.SUCCESS);
    return reply;
  }

  private AppendEntriesReplyProto take(AppendEntriesRequestProto request) throws IOException {
    List<LogEntryProto> entries = request.getEntriesList();
    if (entries.isEmpty() || entries.getFirst().getIndex() >= log.entries().getNextIndex()) {
      return deliver(request);
    }
    TermIndex last = TermIndex.valueOf(entries.getLast());
    return log.entries().contains(last) ? confirm(request, last) : rewrite(request);
  }

  /** Entries that the log has would drop the voters named after them, so only their end is sent. */
  private AppendEntriesReplyProto confirm(AppendEntriesRequestProto request, TermIndex last)
      throws IOException {
    // Ratis also counts entries that are still to be synced, or whose write has failed.
    log.awaitUntil(() -> log.entries().getFlushIndex() >= last.getIndex());
    AppendEntriesReplyProto reply =
        deliver(request.toBuilder().clearEntries().setPreviousLog(last.toProto()).build());
    return reply.getResult() == AppendResult.SUCCESS
        ? reply.toBuilder()
            .setIsHearbeat(false)
            .setMatchIndex(last.getIndex())
            .setNextIndex(last.getIndex() + 1)
            .build()
        : reply;
  }

  /**
   * Ratis notes the new entries' voters first, and drops them with the entries that are replaced.
   * The same request again notes them for good, provided that the first has committed nothing.
   */
  private AppendEntriesReplyProto rewrite(AppendEntriesRequestProto request) throws IOException {
    boolean failedBefore = rewriting;
    rewriting = true;
    AppendEntriesReplyProto reply =
        deliver(request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build());
    boolean stored = reply.getResult() == AppendResult.SUCCESS;
    if (stored) {
      reply = deliver(request);
    }
    rewriting = failedBefore || (stored && reply.getResult() != AppendResult.SUCCESS);
    return reply;
  }

  /**
   * After each miss, a Ratis leader goes back to where this voter once was. It would never find the
   * start of an old disk's replaced entries, so a miss names a place that cannot miss.
   */
  private AppendEntriesReplyProto deliver(AppendEntriesRequestProto request) throws IOException {
    AppendEntriesReplyProto reply = log.await(log.server().appendEntriesAsync(request));
    long next = Math.min(reply.getNextIndex(), reply.getFollowerCommit() + 1);
    return reply.getResult() == AppendResult.INCONSISTENCY
        ? reply.toBuilder().setNextIndex(next).build()
        : reply;
  }
}
