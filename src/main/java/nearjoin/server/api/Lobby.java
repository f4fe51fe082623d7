package nearjoin.server.api;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import nearjoin.net.transport.PerSourceLimiter;

/**
 * Runs each exchange on a virtual thread, and cuts it off unless it soon ends or shows a
 * credential. The JDK's server has one time limit for all requests, which must be long enough for
 * an upload. It does the handshake, reads the headers and drains a refused body on this thread,
 * from a channel that an interrupt closes.
 */
final class Lobby implements Executor {
  static final int MAX_STRANGERS = 128;

  private final PerSourceLimiter strangers;

  /** Keeps the server from running ahead of the threads that have yet to enter, or to end. */
  private final Semaphore unadmitted = new Semaphore(2 * MAX_STRANGERS);

  private final Set<Thread> admitted = ConcurrentHashMap.newKeySet();

  Lobby(Duration longestStay) {
    strangers = new PerSourceLimiter(MAX_STRANGERS, longestStay);
  }

  @Override
  public void execute(Runnable exchange) {
    unadmitted.acquireUninterruptibly();
    Thread.startVirtualThread(() -> serve(exchange));
  }

  /** Counts this thread's exchange against its true source, which the server does not know. */
  void cameFrom(InetAddress source) {
    if (strangers.leave()) {
      strangers.enter(source);
    }
  }

  /** Lets this thread's exchange take its time. It is never interrupted afterwards. */
  void admit() throws IOException {
    strangers.moveOn();
    admitted.add(Thread.currentThread());
    unadmitted.release();
  }

  private void serve(Runnable exchange) {
    strangers.enter(InetAddress.getLoopbackAddress());
    try {
      exchange.run();
    } finally {
      if (!admitted.remove(Thread.currentThread())) {
        strangers.leave();
        unadmitted.release();
      }
    }
  }
}
