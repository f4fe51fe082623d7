package nearjoin.server.api.http;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Bounds the requests that are being read, until each has a slot or has been refused. Closing a
 * connection does not end the thread that works on it, so limits on connections do not bound these.
 * The others wait in their sockets, in order, with neither a thread nor a buffer.
 */
final class ReadingTurns {
  /** Fewer than may be without a credential, so that honest clients do not evict each other. */
  static final int AT_ONCE = ClientConnections.MAX_UNAUTHENTICATED / 2;

  private final Executor threads;
  private final Set<Turn> running = new HashSet<>();
  private final SequencedMap<Object, Turn> waiting = new LinkedHashMap<>();

  final class Turn {
    private final Consumer<Turn> reading;

    private Turn(Consumer<Turn> reading) {
      this.reading = reading;
    }

    /** Lets the next one in, while this one's thread may go on. A repeat does nothing. */
    void end() {
      synchronized (ReadingTurns.this) {
        if (running.remove(this)) {
          startNext();
        }
      }
    }

    private void run() {
      try {
        reading.accept(this);
      } finally {
        end();
      }
    }
  }

  /** {@code threads} must not run a task on the calling thread. */
  ReadingTurns(Executor threads) {
    this.threads = threads;
  }

  synchronized void add(Object connection, Consumer<Turn> reading) {
    waiting.put(connection, new Turn(reading));
    startNext();
  }

  /** Drops the connection's turn, unless it has begun. */
  synchronized void withdraw(Object connection) {
    waiting.remove(connection);
  }

  private void startNext() {
    if (running.size() < AT_ONCE && !waiting.isEmpty()) {
      Turn next = waiting.pollFirstEntry().getValue();
      threads.execute(next::run);
      running.add(next);
    }
  }
}
