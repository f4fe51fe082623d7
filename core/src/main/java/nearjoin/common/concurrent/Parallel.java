package nearjoin.common.concurrent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Runs blocking steps side by side. Unless a method says otherwise, the first failure stops the
 * others and is thrown.
 */
public final class Parallel {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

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

  /** Puts a question to one node. */
  public interface Asker<A> {
    A ask(String node) throws InterruptedException;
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

  /** For a step that both blocks and computes for long, and so must not hold a carrier thread. */
  public static <T> T onPlatformThread(Single<T> step) throws InterruptedException {
    try (ExecutorService thread =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      try {
        return await(thread.submit(step::run));
      } finally {
        thread.shutdownNow();
      }
    }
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
      List<Future<T>> steps = start(count, step, finished);
      try {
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
    List<T> results = new ArrayList<>();
    for (Future<T> ended : runUntilQuiet(count, FOREVER, FOREVER, step)) {
      results.add(await(ended));
    }
    return results;
  }

  /** Puts one question to many nodes. A node's failure stops no other call. */
  public static <A> Replies<A> askEach(Collection<String> nodes, Asker<A> asker)
      throws InterruptedException {
    return askEachUntilQuiet(nodes, FOREVER, asker);
  }

  /**
   * Returns without the rest once no call has ended for this long. So a crowd has all the time that
   * it needs, and the dead cost only that much more. Their calls run on, and a slow node's
   * connection is then open for the next question.
   */
  public static <A> Replies<A> askEachUntilQuiet(
      Collection<String> nodes, Duration quiet, Asker<A> asker) throws InterruptedException {
    return askEach(nodes, quiet, quiet, asker);
  }

  /** Like {@link #askEachUntilQuiet}, but the first answer is awaited for as long as it takes. */
  public static <A> Replies<A> askEachUntilAnswered(
      Collection<String> nodes, Duration quiet, Asker<A> asker) throws InterruptedException {
    return askEach(nodes, FOREVER, quiet, asker);
  }

  private static <A> Replies<A> askEach(
      Collection<String> nodes, Duration untilAnswered, Duration quiet, Asker<A> asker)
      throws InterruptedException {
    List<String> names = List.copyOf(nodes);
    List<Future<A>> calls =
        runUntilQuiet(names.size(), untilAnswered, quiet, i -> asker.ask(names.get(i)));
    Replies<A> replies = new Replies<>(new TreeMap<>(), new TreeMap<>());
    for (int i = 0; i < names.size(); i++) {
      replies.add(names.get(i), calls.get(i));
    }
    return replies;
  }

  private static <T> List<Future<T>> runUntilQuiet(
      int count, Duration untilSuccess, Duration quiet, Step<T> step) throws InterruptedException {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    CompletionService<T> ended = new ExecutorCompletionService<>(threads);
    List<Future<T>> steps = start(count, step, ended);
    threads.shutdown();
    try {
      Duration wait = untilSuccess;
      for (int open = count; open > 0; open--) {
        Future<T> next = ended.poll(NANOSECONDS.convert(wait), NANOSECONDS);
        if (next == null) {
          break;
        } else if (next.state() == Future.State.SUCCESS) {
          wait = quiet;
        }
      }
    } catch (InterruptedException e) {
      threads.shutdownNow();
      threads.close();
      throw e;
    }
    return steps;
  }

  private static <T> List<Future<T>> start(int count, Step<T> step, CompletionService<T> threads) {
    return IntStream.range(0, count).mapToObj(i -> threads.submit(() -> step.run(i))).toList();
  }

  /** Throws a step's failure, if it has ended with one. */
  public static void throwIfFailed(Future<?> step) {
    if (step.state() == Future.State.FAILED) {
      throw explain(step.exceptionNow());
    }
  }

  public static <T> T await(Future<T> future) throws InterruptedException {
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
