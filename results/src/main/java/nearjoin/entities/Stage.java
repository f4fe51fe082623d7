package nearjoin.entities;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import nearjoin.common.concurrent.Parallel;

/** A thread that does one step while its caller prepares the next. Closing waits for that step. */
final class Stage implements AutoCloseable {
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private Future<?> step = CompletableFuture.completedFuture(this);

  /** Waits for the step before, and throws its failure. */
  void begin(Parallel.Job next) throws InterruptedException {
    finish();
    step =
        thread.submit(
            () -> {
              next.run();
              return this;
            });
  }

  void finish() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    try {
      var _ = step.get();
    } catch (ExecutionException e) {
      throw Parallel.explain(e);
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
