package nearjoin.results.update;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import nearjoin.common.concurrent.Parallel;

/**
 * Does pieces of work side by side, as many as the cores and some heap allow. Each returns its last
 * step, and those run in order, on the caller's thread.
 */
final class Pipeline implements AutoCloseable {
  /** The heap that some work holds throughout, and what it takes on top {@link #atPeak}. */
  record Need(long bytes, long peakBytes) {}

  private record Running(Need need, CompletableFuture<Runnable> value) {}

  private final long roomBytes;
  private final int peaksMb;
  private final Semaphore freePeaksMb;
  private final Queue<Running> running = new ArrayDeque<>();

  Pipeline(long roomBytes) {
    this.roomBytes = roomBytes;
    peaksMb = Math.clamp((roomBytes / 4) >> 20, 1, Integer.MAX_VALUE);
    freePeaksMb = new Semaphore(peaksMb, true);
  }

  boolean hasRoomForTwo(Need need) {
    return 2 * need.bytes() + need.peakBytes() <= roomBytes;
  }

  /** Peaks share a quarter of the room. A larger one waits until it is the only one. */
  <T> T atPeak(Need need, Supplier<T> work) {
    int mb = Math.clamp(need.peakBytes() >> 20, 1, peaksMb);
    freePeaksMb.acquireUninterruptibly(mb);
    try {
      return work.get();
    } finally {
      freePeaksMb.release(mb);
    }
  }

  /** Throws the failure of any work before it. Work that needs most of the room is done at once. */
  void add(Need need, Supplier<Runnable> work) {
    if (!hasRoomForTwo(need)) {
      finish();
      work.get().run();
      return;
    }
    // A last step holds little heap, so the next work need not wait for it.
    List<Runnable> done = new ArrayList<>();
    while (!running.isEmpty() && !canStart(need)) {
      done.add(next());
    }
    Executor thread = Thread.ofPlatform().daemon().name("result segment")::start;
    running.add(new Running(need, CompletableFuture.supplyAsync(work, thread)));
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

  private boolean canStart(Need need) {
    long bytes = need.bytes();
    long peaks = Math.max(need.peakBytes(), (long) peaksMb << 20);
    for (Running other : running) {
      bytes += other.need().bytes();
      peaks = Math.max(peaks, other.need().peakBytes());
    }
    return running.size() < Runtime.getRuntime().availableProcessors()
        && bytes + peaks <= roomBytes;
  }

  private Runnable next() {
    try {
      return running.remove().value().join();
    } catch (CompletionException e) {
      throw Parallel.explain(Objects.requireNonNull(e.getCause()));
    }
  }
}
