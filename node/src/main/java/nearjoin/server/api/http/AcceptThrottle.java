package nearjoin.server.api.http;

import java.nio.channels.SelectableChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.io.SelectorManager;

/**
 * Keeps accepting from running ahead of the limits. Jetty sets a connection up on another thread,
 * and only then can it be counted and evicted, so a flood would otherwise pile up until the heap is
 * full.
 */
final class AcceptThrottle implements SelectorManager.AcceptListener {
  private static final int MOST_UNCOUNTED = 64;

  private final Semaphore room = new Semaphore(MOST_UNCOUNTED);

  /** With the time at which each was accepted. Only here are they still in order. */
  private final Map<SelectableChannel, Long> uncounted = new ConcurrentHashMap<>();

  /** Runs on the accepting thread, which it holds up. */
  @Override
  public void onAccepting(SelectableChannel channel) {
    room.acquireUninterruptibly();
    uncounted.put(channel, System.nanoTime());
  }

  @Override
  public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
    counted(channel);
  }

  long acceptedNanos(SelectableChannel channel) {
    return uncounted.getOrDefault(channel, System.nanoTime());
  }

  void counted(SelectableChannel channel) {
    if (uncounted.remove(channel) != null) {
      room.release();
    }
  }
}
