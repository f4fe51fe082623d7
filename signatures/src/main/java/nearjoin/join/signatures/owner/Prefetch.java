package nearjoin.join.signatures.owner;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.signatures.messages.Assignment;

/**
 * Asks the offices that become ready while a join holds the cell's thread. That can take an hour,
 * in which the link would stand idle. Their pages wait in the {@link Inbox}.
 */
final class Prefetch implements AutoCloseable {
  /** Makes the request for what an office owes after a hash. It must not touch the cell. */
  interface Requests {
    Parallel.Single<Long> to(String office, long from, Assignment assignment);
  }

  private final Map<String, Long> heads;
  private final Requests requests;
  private final BiConsumer<String, Parallel.Single<Long>> heir;
  private final Map<String, FutureTask<Long>> started = new HashMap<>();
  private final Thread watcher;
  private boolean closed;

  /**
   * @param heads how far the cell has followed each office that may be asked
   * @param heir takes over the requests that have begun, on the thread that closes this
   */
  Prefetch(
      Map<String, Long> heads,
      Supplier<Assignment> latest,
      Duration gap,
      Requests requests,
      BiConsumer<String, Parallel.Single<Long>> heir) {
    this.heads = heads;
    this.requests = requests;
    this.heir = heir;
    watcher = Thread.startVirtualThread(() -> watch(latest, gap));
  }

  @Override
  public synchronized void close() {
    closed = true;
    watcher.interrupt();
    started.forEach((office, task) -> heir.accept(office, () -> outcomeOf(task)));
  }

  private void watch(Supplier<Assignment> latest, Duration gap) {
    try {
      while (true) {
        Thread.sleep(gap);
        follow(latest.get());
      }
    } catch (InterruptedException ended) {
      // The cell's thread is back.
    }
  }

  private synchronized void follow(Assignment assignment) {
    heads.forEach(
        (office, head) -> {
          if (!closed && assignment.owesMore(office, head) && !started.containsKey(office)) {
            FutureTask<Long> task = new FutureTask<>(requests.to(office, head, assignment)::run);
            started.put(office, task);
            Thread.startVirtualThread(task);
          }
        });
  }

  private static long outcomeOf(FutureTask<Long> task) throws InterruptedException {
    try {
      return Parallel.await(task);
    } finally {
      task.cancel(true);
    }
  }
}
