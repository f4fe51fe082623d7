package nearjoin.records.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A thread that exists only while it has work. Callers' threads never write the log, because an
 * interrupt would close the file in mid-commit. It is a platform thread, so that busy virtual
 * threads cannot hold a sync up.
 */
final class Worker {
  private static final int IDLE_SECONDS = 5;
  private final ThreadPoolExecutor executor;

  Worker(String name) {
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
  }

  synchronized CompletableFuture<?> start(Runnable task) {
    try {
      return CompletableFuture.runAsync(task, executor);
    } catch (RejectedExecutionException e) {
      throw closed();
    }
  }

  /** For a task that nobody waits for. A closed worker drops it. */
  synchronized void offer(Runnable task) {
    if (!executor.isShutdown()) {
      executor.execute(task);
    }
  }

  /** Waits through interrupts, and throws what the task threw. */
  static <T> T await(CompletableFuture<T> outcome) {
    try {
      return outcome.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  static NearjoinException closed() {
    return new NearjoinException(ErrorCode.NOT_READY, "The store is closed.");
  }

  /** Returns once the tasks that were started, and then a last one, have run. */
  void closeAfter(Runnable last) {
    CompletableFuture<?> done;
    synchronized (this) {
      done = start(last);
      executor.shutdown();
    }
    await(done);
  }
}
