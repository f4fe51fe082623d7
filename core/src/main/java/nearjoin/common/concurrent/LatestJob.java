package nearjoin.common.concurrent;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * Long work that a client asks for again and again until it is done. One job runs at a time, and
 * its result is kept until the next begins.
 */
public final class LatestJob<T> implements AutoCloseable {
  /** Does whatever must succeed before the job begins. */
  public interface Starter<T> {
    Callable<T> prepare() throws InterruptedException;
  }

  private record Job<T>(String key, FutureTask<T> task) {}

  private final String busy;
  private @Nullable Job<T> latest;

  /**
   * @param busy the refusal of a second job while one runs
   */
  public LatestJob(String busy) {
    this.busy = busy;
  }

  /** Starts a job, unless the latest has this key. Empty if it does not end within the wait. */
  public Optional<T> await(String key, Starter<T> starter, Duration wait)
      throws InterruptedException {
    try {
      return Optional.of(taskFor(key, starter).get(wait.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException stillRunning) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw Parallel.explain(e);
    }
  }

  @Override
  public synchronized void close() {
    if (latest != null) {
      latest.task().cancel(true);
    }
  }

  private synchronized FutureTask<T> taskFor(String key, Starter<T> starter)
      throws InterruptedException {
    if (latest != null && latest.key().equals(key)) {
      return latest.task();
    }
    if (latest != null && !latest.task().isDone()) {
      throw new NearjoinException(ErrorCode.NOT_READY, busy);
    }
    latest = new Job<>(key, new FutureTask<>(starter.prepare()));
    Thread.startVirtualThread(latest.task());
    return latest.task();
  }
}
