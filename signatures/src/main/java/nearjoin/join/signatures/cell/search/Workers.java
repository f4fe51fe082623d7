package nearjoin.join.signatures.cell.search;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import nearjoin.common.concurrent.Parallel;
import org.jspecify.annotations.Nullable;

/**
 * Runs one join's steps, which may nest, on a pool that the whole process shares. After a failure
 * or an interrupt, no further step starts.
 */
final class Workers {
  /** A thread has tables by rank, however few its rows, so a small heap bears only a few. */
  private static final int HEAP_BYTES_PER_THREAD = 32 << 20;

  private static final ForkJoinPool POOL =
      new ForkJoinPool(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
              1,
              Runtime.getRuntime().availableProcessors()));

  private static final long REPORT_MILLIS = 200;

  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  static int threads() {
    return POOL.getParallelism();
  }

  /** Runs the work on the calling thread alone, which is quicker if there is little. */
  void runHere(Runnable work) {
    attempt(_ -> work.run(), 0);
    rethrow();
  }

  /**
   * Returns or throws only when no step is running. Meanwhile it reports, on the calling thread.
   */
  void run(Runnable work, Runnable report) throws InterruptedException {
    CountDownLatch done = new CountDownLatch(1);
    ForkJoinTask<?> task =
        POOL.submit(
            () -> {
              attempt(_ -> work.run(), 0);
              done.countDown();
            });
    try {
      while (!done.await(REPORT_MILLIS, TimeUnit.MILLISECONDS)) {
        report.run();
      }
    } catch (InterruptedException | RuntimeException e) {
      failure.compareAndSet(null, e);
      task.quietlyJoin();
      throw e;
    }
    rethrow();
  }

  /** Throws if a step failed, since what it should have made cannot be used. */
  void forEach(int count, IntConsumer step) {
    if (count > 1 && POOL.equals(ForkJoinTask.getPool())) {
      fork(0, count, step);
    } else {
      for (int i = 0; i < count; i++) {
        attempt(step, i);
      }
    }
    rethrow();
  }

  <T> void forEach(List<T> items, Consumer<T> step) {
    forEach(items.size(), i -> step.accept(items.get(i)));
  }

  /** Starts the items in their order, so that the longest can go first. */
  <T> void forEachInOrder(List<T> items, Consumer<T> step) {
    AtomicInteger next = new AtomicInteger();
    forEach(items.size(), _ -> step.accept(items.get(next.getAndIncrement())));
  }

  private void fork(int from, int to, IntConsumer step) {
    if (to - from == 1) {
      attempt(step, from);
      return;
    }
    int middle = (from + to) >>> 1;
    ForkJoinTask<?> upper = ForkJoinTask.adapt(() -> fork(middle, to, step)).fork();
    fork(from, middle, step);
    upper.join();
  }

  private void attempt(IntConsumer step, int index) {
    try {
      if (failure.get() == null) {
        step.accept(index);
      }
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
    }
  }

  private void rethrow() {
    Throwable first = failure.get();
    if (first instanceof Error error) {
      throw error;
    } else if (first != null) {
      throw Parallel.explain(first);
    }
  }
}
