package nearjoin.common.concurrent;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;

/**
 * Where a node computes. Virtual threads are never preempted, so long work on one would hold up the
 * transport and Raft. Parallel streams that start here stay here.
 */
public final class ComputePool implements AutoCloseable {
  /** Work with no result. */
  public interface Work {
    void run() throws IOException;
  }

  private static final long LOOK_AGAIN_NANOS = 1_000_000;

  private final ForkJoinPool pool = new ForkJoinPool();

  /** Outlasts an interrupt, so that the caller never cleans up files that are still in use. */
  public <T> T compute(Callable<T> work) throws InterruptedException {
    FutureTask<T> task = new FutureTask<>(work);
    CompletableFuture.runAsync(task, pool).join();
    return Parallel.await(task);
  }

  /** For rare, long work, which would hold up the short parallel streams of the common pool. */
  public static <T> T apart(Callable<T> work) throws InterruptedException {
    try (ComputePool own = new ComputePool()) {
      return own.compute(work);
    }
  }

  public void run(Work work) throws InterruptedException {
    compute(
        () -> {
          work.run();
          return work;
        });
  }

  /**
   * Lets the work under way end. The JDK's own {@code close} can miss the moment at which the last
   * worker falls idle, and then waits a minute, so this one looks again.
   */
  @Override
  public void close() {
    for (pool.shutdown(); !pool.isTerminated(); pool.shutdown()) {
      LockSupport.parkNanos(LOOK_AGAIN_NANOS);
    }
  }
}
