package nearjoin.common.disk;

/** How long a probe of a disk may take. It grows with slow answers, and shrinks in calm times. */
final class ProbeDeadline {
  /** Longer than the 30 seconds after which Linux retries a disk's command. */
  private static final int LEAST_TICKS = 45;

  private static final int MOST_TICKS = 300;
  private static final int MARGIN = 4;

  private int allowedTicks = LEAST_TICKS;
  private long waitedTicks;

  boolean isPassedAfterTick() {
    return ++waitedTicks >= allowedTicks;
  }

  void noteAnswer() {
    allowedTicks = Math.clamp(MARGIN * waitedTicks, allowedTicks, MOST_TICKS);
    waitedTicks = 0;
  }

  /** One at which no probe was out. */
  void noteCalmTick() {
    allowedTicks = Math.max(LEAST_TICKS, allowedTicks - 1);
  }
}
