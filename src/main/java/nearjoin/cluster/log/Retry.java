package nearjoin.cluster.log;

import java.time.Duration;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;

/** Repeats a request for as long as an election may be the reason that it fails. */
public final class Retry {

  private Retry() {}

  /** One try. It must be safe to repeat. */
  public interface Request<T> {
    T make() throws InterruptedException;
  }

  /** Throws {@code NOT_READY}, with the last reason, after {@link Timing#leaderWait}. */
  public static <T> T within(Timing timing, Request<T> request) throws InterruptedException {
    long end = System.nanoTime() + timing.leaderWait().toNanos();
    Duration pause = timing.pause();
    while (true) {
      try {
        return request.make();
      } catch (NearjoinException e) {
        if (!e.code().mayPass()) {
          throw e;
        } else if (System.nanoTime() - end > 0) {
          throw new NearjoinException(ErrorCode.NOT_READY, String.valueOf(e.getMessage()), e);
        }
      }
      Thread.sleep(pause);
    }
  }
}
