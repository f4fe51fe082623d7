package nearjoin.client;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * How long a client waits.
 *
 * @param silence how long an attempt may go without a byte moving, however long it lasts in all
 * @param total how long after a node first failed or froze a call goes on trying; zero tries each
 *     node once
 * @param onWait is told once in a call that the call is being retried, and why
 */
public record Patience(Duration silence, Duration total, Consumer<String> onWait) {
  /** Long enough for the election of a leader, or the restart of a node. */
  public static final Patience DEFAULT =
      new Patience(Duration.ofSeconds(60), Duration.ofSeconds(60), _ -> {});

  /** Tries each node once, and waits for a frozen one no longer than all tries together would. */
  Patience once() {
    return new Patience(Duration.ofNanos(SilenceWatch.freezeUnder(this)), Duration.ZERO, _ -> {});
  }
}
