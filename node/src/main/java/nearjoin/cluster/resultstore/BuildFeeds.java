package nearjoin.cluster.resultstore;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Lets other voters take a result's {@link BuildStep}s while the leader is still making them. That
 * only saves time: a voter counts toward the majority by its answer to {@link ResultStore#HOLD},
 * which also does whatever was left undone here.
 */
final class BuildFeeds {
  static final Call<Invitation, Nothing> FOLLOW =
      new Call<>(168, ResultStore.PHASE, Invitation.class, Nothing.class);
  static final Call<Cursor, Steps> NEXT =
      new Call<>(169, ResultStore.PHASE, Cursor.class, Steps.class);

  /** A follower then looks whether the run is still open. */
  private static final Duration LONGEST_POLL = Duration.ofSeconds(2);

  /** See {@link ResultStore.Holding}. */
  record Invitation(
      @JsonProperty("logIndex") long logIndex,
      @JsonProperty("run") long run,
      @JsonProperty("feed") long feed) {}

  record Cursor(@JsonProperty("feed") long feed, @JsonProperty("taken") int taken) {}

  record Steps(@JsonProperty("steps") List<BuildStep> steps) {}

  private final StoreContext context;
  private final Map<Long, Feed> open = new ConcurrentHashMap<>();

  BuildFeeds(StoreContext context) {
    this.context = context;
    NEXT.serve(context.transport(), (_, cursor) -> new Steps(after(cursor)));
  }

  /** The leader's side. */
  Feed open(long run, List<String> followers) {
    Feed feed = new Feed();
    if (!followers.isEmpty()) {
      open.put(feed.id, feed);
      Invitation invitation = new Invitation(context.log().applied(), run, feed.id);
      feed.inviter = Thread.startVirtualThread(() -> invite(followers, invitation));
    }
    return feed;
  }

  /** A follower's side. It waits a while for a step, and may return none. */
  List<BuildStep> next(String leader, long feed, int taken) throws InterruptedException {
    return NEXT.ask(
            context.transport(), leader, new Cursor(feed, taken), context.timing().briefPatience())
        .steps();
  }

  private List<BuildStep> after(Cursor cursor) throws InterruptedException {
    Feed feed = open.get(cursor.feed());
    if (feed == null) {
      throw new NearjoinException(ErrorCode.SUPERSEDED, "That result is no longer being built.");
    }
    return feed.after(cursor.taken());
  }

  private void invite(List<String> voters, Invitation invitation) {
    try {
      var _ =
          Parallel.askEach(
              voters,
              it -> FOLLOW.ask(context.transport(), it, invitation, context.timing().patience()));
    } catch (InterruptedException closed) {
      // The followers learn of it with their next question.
    }
  }

  /** The steps of one try at a result. Safe for many threads. */
  final class Feed implements AutoCloseable {
    private final long id = ThreadLocalRandom.current().nextLong();
    private final List<BuildStep> steps = new ArrayList<>();
    private @Nullable Thread inviter;
    private boolean closed;

    synchronized void add(BuildStep step) {
      if (!closed) {
        steps.add(step);
        notifyAll();
      }
    }

    @Override
    public synchronized void close() {
      closed = true;
      open.remove(id);
      notifyAll();
      if (inviter != null) {
        inviter.interrupt();
      }
    }

    private synchronized List<BuildStep> after(int taken) throws InterruptedException {
      long end = System.nanoTime() + LONGEST_POLL.toNanos();
      while (!closed && steps.size() <= taken && end - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
      }
      return steps.stream().skip(Math.max(0, taken)).toList();
    }
  }
}
