package nearjoin.server.api.records;

import java.io.InputStream;
import java.time.Duration;
import java.util.OptionalLong;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Notes when a request's body makes no progress for long, whether its link was cut or this node was
 * paused. The wait for its first byte does not count: a client that gave up then has sent no more
 * than {@link GuardedWrite} reads ahead, so its closed connection shows.
 */
final class StallWatch extends ProxyInputStream {
  /** Shorter than any client's patience with a long upload. */
  static final Duration STALL = Duration.ofSeconds(2);

  private OptionalLong progressNanos = OptionalLong.empty();
  private OptionalLong stalledNanos = OptionalLong.empty();

  StallWatch(InputStream body) {
    super(body);
  }

  /** Notes that the request has got on, and returns when its first stall began. */
  synchronized OptionalLong progress() {
    long now = System.nanoTime();
    if (stalledNanos.isEmpty() && now - progressNanos.orElse(now) > STALL.toNanos()) {
      stalledNanos = progressNanos;
    }
    progressNanos = OptionalLong.of(now);
    return stalledNanos;
  }

  @Override
  protected void afterRead(int bytes) {
    var _ = progress();
  }
}
