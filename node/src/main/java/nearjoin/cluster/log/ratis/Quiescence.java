package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import nearjoin.config.Timing;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an idle cluster's heartbeats off the wire. Once the same heartbeat has been answered for a
 * while, the leader sends it only once in a {@link Timing#lull}. In between, the follower repeats
 * it to itself, and the leader repeats the answer.
 *
 * <p>To Raft, both are a network that duplicates a message, so no answer can go wrong. A lull only
 * hides a dead leader, and so it ends as soon as anyone needs one.
 */
final class Quiescence {
  /** Takes an append to a follower, and its answer back. */
  interface Way {
    AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException;
  }

  /**
   * A heartbeat that a follower keeps confirming.
   *
   * @param dueNanos when it is next sent as the start of a lull
   * @param resting whether the follower repeats it until then
   */
  private record Beat(
      AppendEntriesRequestProto content,
      AppendEntriesReplyProto reply,
      long dueNanos,
      boolean resting) {}

  private final Timing timing;
  private final BooleanSupplier idle;
  private final Map<String, Beat> beats = new ConcurrentHashMap<>();
  private volatile @Nullable AppendEntriesRequestProto repeated;

  /**
   * @param idle whether no run is waiting or under way, so that a dead leader holds nothing up
   */
  Quiescence(Timing timing, BooleanSupplier idle) {
    this.timing = timing;
    this.idle = idle;
  }

  /**
   * The leader's side.
   *
   * @param announcing the way whose far end calls {@link #repeat}
   */
  AppendEntriesReplyProto send(AppendEntriesRequestProto request, Way usual, Way announcing)
      throws IOException {
    String follower = request.getServerRequest().getReplyId().toStringUtf8();
    AppendEntriesRequestProto content = request.toBuilder().clearServerRequest().build();
    Beat last = beats.remove(follower);
    long now = System.nanoTime();
    Beat quiet = last != null && last.content().equals(content) ? last : null;
    if (quiet != null && now - quiet.dueNanos() < 0) {
      AppendEntriesReplyProto reply = quiet.resting() ? quiet.reply() : usual.append(request);
      return remember(follower, new Beat(content, reply, quiet.dueNanos(), quiet.resting()));
    }
    boolean rest = quiet != null && idle.getAsBoolean();
    AppendEntriesReplyProto reply = (rest ? announcing : usual).append(request);
    return remember(follower, new Beat(content, reply, now + timing.lull().toNanos(), rest));
  }

  /** The follower's side of a usual append, which ends a lull. */
  AppendEntriesReplyProto take(AppendEntriesRequestProto request, Way toSelf) throws IOException {
    end();
    return toSelf.append(request);
  }

  /** The follower's side of a lull: takes the heartbeat now, and then again and again. */
  AppendEntriesReplyProto repeat(AppendEntriesRequestProto heartbeat, Way toSelf)
      throws IOException {
    AppendEntriesReplyProto reply = toSelf.append(heartbeat);
    if (isConfirmed(heartbeat, reply)) {
      repeated = heartbeat;
      Thread.startVirtualThread(() -> keepRepeating(heartbeat, toSelf));
    }
    return reply;
  }

  /** From now on, only real heartbeats count at this voter, and it sends real ones. */
  void end() {
    repeated = null;
    beats.clear();
  }

  private AppendEntriesReplyProto remember(String follower, Beat beat) {
    if (isConfirmed(beat.content(), beat.reply())) {
      beats.put(follower, beat);
    }
    return beat.reply();
  }

  private static boolean isConfirmed(
      AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    return request.getEntriesCount() == 0 && reply.getResult() == AppendResult.SUCCESS;
  }

  @SuppressWarnings("ReferenceEquality") // The next quiescence may bring an equal heartbeat.
  private void keepRepeating(AppendEntriesRequestProto heartbeat, Way toSelf) {
    Duration gap = timing.election().dividedBy(2);
    try {
      // One more than fits, since the leader sends only at the first beat after the lull.
      for (long left = timing.lull().dividedBy(gap) + 1; left > 0; left--) {
        Thread.sleep(gap);
        if (repeated != heartbeat) {
          return;
        }
        toSelf.append(heartbeat);
      }
    } catch (IOException | InterruptedException _) {
      // The server has stopped.
    }
  }
}
