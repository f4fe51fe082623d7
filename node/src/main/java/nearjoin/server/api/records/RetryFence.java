package nearjoin.server.api.records;

import java.util.LinkedHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Stops an abandoned attempt of a write from landing after its retry. A paused node may find both
 * in its sockets when it wakes; the older one could then undo a later write that was acknowledged.
 * Memory is enough, since a restart ends every abandoned connection.
 */
final class RetryFence {
  /** Far more than the connections on which an abandoned attempt can wait. */
  private static final int REMEMBERED_RETRIES = 10_000;

  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final LinkedHashMap<String, Long> newestAttempts = new LinkedHashMap<>();

  /** One try at a write. */
  final class Attempt {
    private final String key;
    private final long number;

    private Attempt(String key, long number) {
      this.key = key;
      this.number = number;
    }

    <T> T write(Supplier<T> write) {
      lock.readLock().lock();
      try {
        if (newestAttempts.getOrDefault(key, number) > number) {
          throw new NearjoinException(ErrorCode.SUPERSEDED, "A retry has replaced this write.");
        }
        return write.get();
      } finally {
        lock.readLock().unlock();
      }
    }
  }

  /** Once this returns, no earlier attempt under the key is writing, or will. */
  Attempt begin(String key, long number) {
    if (number > 1) {
      lock.writeLock().lock();
      try {
        newestAttempts.merge(key, number, Math::max);
        if (newestAttempts.size() > REMEMBERED_RETRIES) {
          newestAttempts.pollFirstEntry();
        }
      } finally {
        lock.writeLock().unlock();
      }
    }
    return new Attempt(key, number);
  }
}
