package nearjoin.join.signatures.runtime;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Lets one thread own some state, while others send it work. */
public final class Mailbox {
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

  public void post(Runnable event) {
    events.add(event);
  }

  boolean isEmpty() {
    return events.isEmpty();
  }

  /** Runs the events that have come, waiting at most so long for the first. */
  public void drain(Duration wait) throws InterruptedException {
    Runnable event = events.poll(wait.toNanos(), TimeUnit.NANOSECONDS);
    for (int later = events.size(); event != null; event = later-- > 0 ? events.poll() : null) {
      event.run();
    }
  }
}
