package nearjoin.common.concurrent;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Runs blocking steps side by side. The first failure stops the others and is thrown. */
public final class Parallel {
  /** One of the steps. */
  public interface Step<T> {
    T run(int index) throws InterruptedException;
  }

  /** A step with no result. */
  public interface Action {
    void run(int index) throws InterruptedException;
  }

  /** A step of its own kind. */
  public interface Single<T> {
    T run() throws InterruptedException;
  }

  /** A step of its own kind, with no result. */
  public interface Job {
    void run() throws InterruptedException;
  }

  public record Both<A, B>(A first, B second) {}

  private Parallel() {}

  public static <A, B> Both<A, B> both(Single<A> first, Single<B> second)
      throws InterruptedException {
    List<A> one = new ArrayList<>();
    List<B> other = new ArrayList<>();
    map(2, index -> index == 0 ? one.add(first.run()) : other.add(second.run()));
    return new Both<>(one.getFirst(), other.getFirst());
  }

  public static void all(Job... jobs) throws InterruptedException {
    forEach(jobs.length, index -> jobs[index].run());
  }

  public static void forEach(int count, Action action) throws InterruptedException {
    map(
        count,
        index -> {
          action.run(index);
          return index;
        });
  }

  public static <T> List<T> map(int count, Step<T> step) throws InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<T> finished = new ExecutorCompletionService<>(threads);
      List<Future<T>> steps = new ArrayList<>();
      try {
        for (int i = 0; i < count; i++) {
          int index = i;
          steps.add(finished.submit(() -> step.run(index)));
        }
        for (int i = 0; i < count; i++) {
          await(finished.take());
        }
      } finally {
        threads.shutdownNow();
      }
      return steps.stream().map(Future::resultNow).toList();
    }
  }

  /** Like {@link #map}, but a failure is thrown only once every step has ended. */
  public static <T> List<T> mapToTheEnd(int count, Step<T> step) throws InterruptedException {
    List<Callable<T>> steps =
        IntStream.range(0, count).<Callable<T>>mapToObj(index -> () -> step.run(index)).toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<T> results = new ArrayList<>();
      for (Future<T> ended : threads.invokeAll(steps)) {
        results.add(await(ended));
      }
      return results;
    }
  }

  static <T> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw explain(e);
    }
  }

  /** Any failure as one that can cross the wire. */
  public static NearjoinException explain(Throwable failure) {
    return switch (failure) {
      case ExecutionException wrapper -> explain(Objects.requireNonNull(wrapper.getCause()));
      case NearjoinException known -> known;
      case IOException disk ->
          new NearjoinException(ErrorCode.DISK_FAILED, "Its work folder failed: " + disk, disk);
      default -> new NearjoinException(ErrorCode.INTERNAL, failure.toString(), failure);
    };
  }
}
