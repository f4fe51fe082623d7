package nearjoin.client;

import java.time.Duration;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one call goes on after a failure, and pauses each time that all nodes have
 * failed.
 */
final class Retries {
  private static final Duration QUIET_WAIT = Duration.ofSeconds(3);
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 1000;

  /** However short the patience, every voter is tried. */
  private static final int MOST_VOTERS = 5;

  private final int nodes;
  private final Patience patience;
  private final long startNanos = System.nanoTime();
  private long firstFailureNanos;
  private int failures;
  private long pauseMillis = FIRST_PAUSE_MILLIS;
  private boolean told;
  private @Nullable NearjoinException reason;

  Retries(int nodes, Patience patience) {
    this.nodes = nodes;
    this.patience = patience;
  }

  /** How long the next node may wait for a leader. Briefly, so that the user soon hears why. */
  Duration leaderWait() {
    Duration left =
        patience.total().minusNanos(failures == 0 ? 0 : System.nanoTime() - firstFailureNanos);
    return Duration.ofMillis(Math.clamp(left.toMillis(), 0, QUIET_WAIT.toMillis()));
  }

  /**
   * Returns when it is time for the next attempt, or throws.
   *
   * @param unheard how long the node had been silent by then, which counts against the patience
   */
  void after(NearjoinException failure, Duration unheard) throws InterruptedException {
    if (!failure.code().mayPass()) {
      throw failure;
    }
    long now = System.nanoTime();
    if (failures == 0) {
      long waited = Math.min(now - startNanos, leaderWait().toNanos());
      firstFailureNanos = now - Math.max(unheard.toNanos(), waited);
    }
    if (reason == null || weight(failure) > weight(reason)) {
      reason = failure;
    }
    failures++;
    if (failures >= Math.min(nodes, MOST_VOTERS)
        && now - firstFailureNanos >= patience.total().toNanos()) {
      throw reason;
    }
    Duration asked = ProxyRefusal.waitAfter(failure);
    if (!told
        && failures >= Math.min(nodes, 2)
        && now - startNanos + asked.toNanos() > QUIET_WAIT.toNanos()) {
      patience.onWait().accept(reason.getMessage() + " Still trying.");
      told = true;
    }
    if (failures % nodes == 0) {
      Thread.sleep(Math.max(pauseMillis, asked.toMillis()));
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }
  }

  /**
   * A node that cannot answer yet explains more than one that is silent, or the wrong one to ask.
   */
  private static int weight(NearjoinException failure) {
    return switch (failure.code()) {
      case NOT_READY -> 2;
      case UNREACHABLE -> 1;
      default -> 0;
    };
  }
}
