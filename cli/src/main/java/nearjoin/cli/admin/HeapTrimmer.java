package nearjoin.cli.admin;

import java.time.Duration;

/**
 * Hands a lean node's garbage back to the machine. The serial collector grows the heap to its limit
 * before it collects the old generation, so a thousand nodes with 14 MB live would keep 64 MB each.
 */
final class HeapTrimmer {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final long TOLERATED_GROWTH_BYTES = 8 << 20;

  private HeapTrimmer() {}

  /** Runs until it is interrupted. A node that allocates nothing is never collected. */
  static void run() throws InterruptedException {
    Runtime runtime = Runtime.getRuntime();
    long settledBytes = runtime.totalMemory();
    boolean confirming = false;
    while (true) {
      Thread.sleep(PERIOD);
      boolean grown = runtime.totalMemory() > settledBytes + TOLERATED_GROWTH_BYTES;
      // Once more after the growth ends, since what was live in the midst of the work is dead now.
      if (grown || confirming) {
        runtime.gc();
        settledBytes = runtime.totalMemory();
      }
      confirming = grown;
    }
  }
}
