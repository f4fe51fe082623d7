package nearjoin.join.signatures.runtime;

import java.time.Duration;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Refuses a request that a former leader made before the last one that was accepted. Obeying it
 * would cost work, though never a right answer. So the fence soon lapses, in case the run log has
 * really gone back.
 */
public final class LeaderFence {
  private static final int LASTS_TICKS = 60;

  private final Duration lasts;
  private long newestRun;
  private long baseRun;
  private long sinceNanos;

  public LeaderFence(SignatureContext node) {
    lasts = node.ticks(LASTS_TICKS);
  }

  public synchronized void admit(long run, long base) {
    boolean older = run < newestRun || (run == newestRun && base < baseRun);
    if (older && System.nanoTime() - sinceNanos < lasts.toNanos()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "It has heard of a later run.");
    }
    newestRun = run;
    baseRun = base;
    sinceNanos = System.nanoTime();
  }
}
