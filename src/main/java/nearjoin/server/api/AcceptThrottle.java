package nearjoin.server.api;

import java.nio.channels.SelectableChannel;
import java.util.Set;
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
  private final Set<SelectableChannel> uncounted = ConcurrentHashMap.newKeySet();

  /** Runs on the accepting thread, which it holds up. */
  @Override
  public void onAccepting(SelectableChannel channel) {
    room.acquireUninterruptibly();
    uncounted.add(channel);
  }

  @Override
  public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
    counted(channel);
  }

  void counted(SelectableChannel channel) {
    if (uncounted.remove(channel)) {
      room.release();
    }
  }
}
