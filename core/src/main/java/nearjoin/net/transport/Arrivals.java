package nearjoin.net.transport;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Times the large messages that come in, by peer. Only the gaps between their chunks count, so a
 * slow handler is not taken for a slow link. Each moment counts once, for the peer whose chunk ends
 * it, so a crowd that shares this node's own link is not taken for many slow ones.
 */
public final class Arrivals {
  /** A gap that is longer than so many of the one before is an outage or a pause, not a rate. */
  private static final int MOST_GROWTH = 4;

  private final Map<String, Total> totals = new HashMap<>();
  private long lastChunkNanos;

  /** What has come from one peer, and how long that took. */
  public record Total(long bytes, Duration time) {
    public static final Total NONE = new Total(0, Duration.ZERO);

    Total plus(Total other) {
      return new Total(bytes + other.bytes, time.plus(other.time));
    }

    public Total minus(Total earlier) {
      return new Total(bytes - earlier.bytes, time.minus(earlier.time));
    }

    public long bitsPerSecond() {
      return (long) (8e3 * bytes / Math.max(1, time.toMillis()));
    }
  }

  /** One message. */
  final class Transfer {
    private final String peer;
    private long sinceNanos;
    private long lastGapNanos;
    private int chunks;

    private Transfer(String peer, long nowNanos) {
      this.peer = peer;
      sinceNanos = nowNanos;
    }

    void noteChunk(int bytes, long nowNanos) {
      synchronized (Arrivals.this) {
        long gap = Math.max(0, Math.min(nowNanos - sinceNanos, nowNanos - lastChunkNanos));
        // The first gap has none before it, so it is judged by the second.
        long first = ++chunks == 2 ? Math.min(lastGapNanos, MOST_GROWTH * gap) : 0;
        long nanos = first + Math.min(gap, MOST_GROWTH * lastGapNanos);
        totals.merge(peer, new Total(bytes, Duration.ofNanos(nanos)), Total::plus);
        lastGapNanos = gap;
        sinceNanos = nowNanos;
        lastChunkNanos = nowNanos;
      }
    }
  }

  Arrivals(long nowNanos) {
    lastChunkNanos = nowNanos;
  }

  Transfer begin(String peer, long nowNanos) {
    return new Transfer(peer, nowNanos);
  }

  synchronized Map<String, Total> totals() {
    return Map.copyOf(totals);
  }
}
