package nearjoin.net.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Limits, in number and in time, the connections of clients that have not yet shown who they are.
 * Nobody is refused: when all places are taken, the source that holds the most loses its oldest. So
 * a flood evicts only itself.
 */
public final class PerSourceLimiter {
  /**
   * Sources that hold no more than this count as equal. Otherwise many sources with one place each
   * would evict a browser's second connection at once.
   */
  static final int MODEST_SHARE = 8;

  private static final int IPV6_NETWORK_BYTES = 8;

  private final int places;
  private final Duration longestStay;
  private final SequencedMap<Object, Stay> stays = new LinkedHashMap<>();
  private final Map<ByteBuffer, SequencedSet<Stay>> bySource = new HashMap<>();
  private final NavigableSet<SequencedSet<Stay>> largestFirst =
      new TreeSet<>(
          Comparator.<SequencedSet<Stay>>comparingInt(
                  group -> -Math.max(group.size(), MODEST_SHARE))
              .thenComparingLong(group -> group.getFirst().number()));

  /** A contended monitor hands over between virtual threads too slowly for a flood. */
  private final Lock lock;

  private long arrivals;
  private boolean watched;

  private record Stay(
      Object holder, Runnable eviction, ByteBuffer source, long number, long sinceNanos) {}

  public PerSourceLimiter(int places, Duration longestStay) {
    this(places, longestStay, new ReentrantLock());
  }

  private PerSourceLimiter(int places, Duration longestStay, Lock lock) {
    this.places = places;
    this.longestStay = longestStay;
    this.lock = lock;
  }

  /**
   * Another limiter for the same holders. An eviction from either may leave the other, so with a
   * lock each, two evictions at once would wait for each other.
   */
  public PerSourceLimiter sibling(int itsPlaces, Duration itsLongestStay) {
    return new PerSourceLimiter(itsPlaces, itsLongestStay, lock);
  }

  /**
   * Gives the current virtual thread a place. It must {@link #leave()} before it ends. Eviction is
   * an interrupt, which closes the socket that the thread waits on.
   */
  public void enter(InetAddress from) {
    enter(Thread.currentThread(), from, Thread.currentThread()::interrupt);
  }

  /** Gives a connection a place. {@code eviction} must end it without blocking. */
  public void enter(Object holder, InetAddress from, Runnable eviction) {
    lock.lock();
    try {
      Stay stay = new Stay(holder, eviction, sourceOf(from), arrivals++, System.nanoTime());
      stays.put(holder, stay);
      SequencedSet<Stay> group =
          bySource.computeIfAbsent(stay.source(), _ -> new LinkedHashSet<>());
      if (!group.isEmpty()) {
        largestFirst.remove(group);
      }
      group.add(stay);
      largestFirst.add(group);
      if (stays.size() > places) {
        evict(largestFirst.getFirst().getFirst());
      }
      if (!watched) {
        watched = true;
        Thread.startVirtualThread(this::watch);
      }
    } finally {
      lock.unlock();
    }
  }

  /** False if the current thread has no place. It is never interrupted afterwards. */
  public boolean leave() {
    return leave(Thread.currentThread());
  }

  /** False if the holder has no place. It is never evicted afterwards. */
  public boolean leave(Object holder) {
    lock.lock();
    try {
      Stay stay = stays.get(holder);
      if (stay != null) {
        remove(stay);
      }
      return stay != null;
    } finally {
      lock.unlock();
    }
  }

  /** Leaves, and throws if the thread was evicted first. */
  public void moveOn() throws IOException {
    if (!leave()) {
      throw new IOException("The connection was too slow, or had to make room.");
    }
  }

  /** Whoever has one IPv6 address has its whole /64. */
  public static ByteBuffer sourceOf(InetAddress address) {
    byte[] bytes = address.getAddress();
    return ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, IPV6_NETWORK_BYTES));
  }

  private void watch() {
    try {
      for (Stay oldest = evictOverdue(); oldest != null; oldest = evictOverdue()) {
        Thread.sleep(timeLeft(oldest));
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("Nobody knows this thread.", e);
    }
  }

  /** Returns the oldest that is left. */
  private @Nullable Stay evictOverdue() {
    lock.lock();
    try {
      while (!stays.isEmpty()) {
        Stay oldest = stays.firstEntry().getValue();
        if (timeLeft(oldest).isPositive()) {
          return oldest;
        }
        evict(oldest);
      }
      watched = false;
      return null;
    } finally {
      lock.unlock();
    }
  }

  private Duration timeLeft(Stay stay) {
    return longestStay.minusNanos(System.nanoTime() - stay.sinceNanos());
  }

  private void evict(Stay stay) {
    remove(stay);
    stay.eviction().run();
  }

  private void remove(Stay stay) {
    stays.remove(stay.holder());
    bySource.compute(
        stay.source(),
        (_, group) -> {
          largestFirst.remove(group);
          group.remove(stay);
          if (group.isEmpty()) {
            return null;
          }
          largestFirst.add(group);
          return group;
        });
  }
}
