package nearjoin.results.update;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import nearjoin.common.concurrent.Parallel;

/**
 * Does pieces of work side by side, as many as the cores and some heap allow. Each returns its last
 * step, and those run in order, on the caller's thread.
 */
final class Pipeline implements AutoCloseable {
  private record Running(long heapBytes, CompletableFuture<Runnable> value) {}

  private final long roomBytes;
  private final Queue<Running> running = new ArrayDeque<>();

  Pipeline(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /** Throws the failure of any work before it. Work that needs most of the room is done at once. */
  void add(long heapBytes, Supplier<Runnable> work) {
    if (heapBytes > roomBytes / 2) {
      finish();
      work.get().run();
      return;
    }
    // A last step holds little heap, so the next work need not wait for it.
    List<Runnable> done = new ArrayList<>();
    while (running.size() >= Runtime.getRuntime().availableProcessors()
        || heapBytes + running.stream().mapToLong(Running::heapBytes).sum() > roomBytes) {
      done.add(next());
    }
    Executor thread = Thread.ofPlatform().daemon().name("result segment")::start;
    running.add(new Running(heapBytes, CompletableFuture.supplyAsync(work, thread)));
    done.forEach(Runnable::run);
  }

  void finish() {
    while (!running.isEmpty()) {
      next().run();
    }
  }

  /** Waits for abandoned work, so that the next try has its heap. */
  @Override
  public void close() {
    running.forEach(it -> it.value().handle((_, _) -> true).join());
    running.clear();
  }

  private Runnable next() {
    try {
      return running.remove().value().join();
    } catch (CompletionException e) {
      throw Parallel.explain(Objects.requireNonNull(e.getCause()));
    }
  }
}
