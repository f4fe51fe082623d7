package nearjoin.server.api;

import java.io.InputStream;
import java.time.Duration;
import java.util.OptionalLong;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Notes when a request makes no progress for long, whether its link was cut or this node was
 * paused.
 */
final class StallWatch extends ProxyInputStream {
  /** Shorter than any client's patience with a long upload. */
  static final Duration STALL = Duration.ofSeconds(2);

  private long progressNanos = System.nanoTime();
  private OptionalLong stalledNanos = OptionalLong.empty();

  StallWatch(InputStream body) {
    super(body);
  }

  /** Notes that the request has got on, and returns when its first stall began. */
  synchronized OptionalLong progress() {
    long now = System.nanoTime();
    if (stalledNanos.isEmpty() && now - progressNanos > STALL.toNanos()) {
      stalledNanos = OptionalLong.of(progressNanos);
    }
    progressNanos = now;
    return stalledNanos;
  }

  @Override
  protected void afterRead(int bytes) {
    var _ = progress();
  }
}
