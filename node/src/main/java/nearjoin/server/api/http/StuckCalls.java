package nearjoin.server.api.http;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.common.error.NearjoinException;

/** Answers the calls whose threads are stuck on a hung disk, since nothing can free those. */
final class StuckCalls implements AutoCloseable {
  private static final Duration GAP = Duration.ofSeconds(1);

  /** A call that needs no disk, such as one for the node's state, is answered well before. */
  private static final Duration STUCK_AFTER = Duration.ofSeconds(5);

  private final Supplier<Optional<NearjoinException>> hungDisk;
  private final Map<Exchange, Consumer<NearjoinException>> unanswered = new ConcurrentHashMap<>();
  private final Thread thread;

  StuckCalls(Supplier<Optional<NearjoinException>> hungDisk) {
    this.hungDisk = hungDisk;
    thread = Thread.ofVirtual().name("stuck calls").start(this::watch);
  }

  /** The refusal must not block. */
  void begin(Exchange call, Consumer<NearjoinException> refusal) {
    unanswered.put(call, refusal);
  }

  /** Once this returns, the refusal has been made, or never will be. */
  void end(Exchange call) {
    unanswered.remove(call);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(GAP);
        hungDisk.get().ifPresent(why -> unanswered.keySet().forEach(it -> refuseIfStuck(it, why)));
      }
    } catch (InterruptedException stopped) {
      // The server is closing.
    }
  }

  private void refuseIfStuck(Exchange call, NearjoinException why) {
    if (System.nanoTime() - call.headNanos() > STUCK_AFTER.toNanos()) {
      unanswered.computeIfPresent(
          call,
          (_, refusal) -> {
            refusal.accept(why);
            return null;
          });
    }
  }
}
