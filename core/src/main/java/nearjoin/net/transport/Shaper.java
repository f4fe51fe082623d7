package nearjoin.net.transport;

import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What slows a node's traffic on purpose: a site's rate cap, an imitated link, or both. */
public final class Shaper {
  /** What a link is taken to carry if nothing says so. */
  private static final Rate USUAL_RATE = new Rate(10_000);

  static final Shaper NONE = new Shaper(null, null);

  private final Rate likelyRate;
  private final Pacer outbound;
  private final Pacer inbound;
  private final @Nullable Link link;

  public Shaper(@Nullable Rate cap, @Nullable Link link) {
    Rate rate =
        Stream.of(cap, link == null ? null : link.rate())
            .filter(Objects::nonNull)
            .min(Comparator.comparingLong(Rate::kilobitsPerSecond))
            .orElse(null);
    this.likelyRate = Objects.requireNonNullElse(rate, USUAL_RATE);
    this.outbound = new Pacer(rate);
    this.inbound = new Pacer(rate);
    this.link = link;
  }

  Rate likelyRate() {
    return likelyRate;
  }

  Pacer outbound() {
    return outbound;
  }

  Pacer inbound() {
    return inbound;
  }

  /** Waits as long as one crossing of the imitated link takes. */
  void delay() throws InterruptedException {
    if (link != null) {
      Thread.sleep(link.delayMs() + ThreadLocalRandom.current().nextLong(link.jitterMs() + 1));
    }
  }
}
