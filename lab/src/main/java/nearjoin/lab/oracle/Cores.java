package nearjoin.lab.oracle;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Spreads tasks of very unequal cost over all cores. */
public final class Cores {
  private Cores() {}

  public static int count() {
    return ForkJoinPool.getCommonPoolParallelism() + 1;
  }

  /** Hands out the tasks one at a time, where a parallel stream would fix each core's share. */
  public static void forEach(int tasks, IntConsumer task) {
    var next = new AtomicInteger();
    IntStream.range(0, Math.min(tasks, count()))
        .parallel()
        .forEach(
            _ -> {
              try {
                for (int at = next.getAndIncrement(); at < tasks; at = next.getAndIncrement()) {
                  task.accept(at);
                }
              } finally {
                // After a failure, this stops the other cores too.
                next.set(tasks);
              }
            });
  }
}
