package nearjoin.net.transport;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Limits the calls of one route that are out at once. An answer that fits a frame comes unasked, so
 * hundreds together would overflow the link's queue, and TCP would send them again. Calls go out
 * while their likely answers fit that queue. The likely size is the mean of the current round.
 */
final class CallWindow {
  /** How much of the link's time its queue is taken to hold. */
  static final Duration QUEUE = Duration.ofMillis(200);

  /** A call that takes longer has a slow handler or an absent peer, and holds no other back. */
  private static final Duration LONGEST_HOLD = Duration.ofMillis(500);

  /** The guess until a round's first answer. */
  private static final int FIRST_BYTES = Frame.CHUNK_BYTES / 2;

  private final long roomBytes;
  private final long holdNanos;
  private final Lock turn = new ReentrantLock(true);
  private final SequencedSet<Place> taken = new LinkedHashSet<>();
  private int unfinished;
  private long samples = 1;
  private long sampledBytes = FIRST_BYTES;

  /** One call's place. */
  final class Place {
    private final long sinceNanos = System.nanoTime();

    /** Call it once, with the bytes that came unasked. */
    void leave(int bytes) {
      synchronized (CallWindow.this) {
        samples += taken.remove(this) ? 1 : 0;
        sampledBytes += bytes;
        finish();
      }
    }
  }

  CallWindow(long roomBytes) {
    this(roomBytes, LONGEST_HOLD);
  }

  CallWindow(long roomBytes, Duration longestHold) {
    this.roomBytes = roomBytes;
    holdNanos = longestHold.toNanos();
  }

  Place enter() throws InterruptedException {
    synchronized (this) {
      unfinished++;
    }
    try {
      turn.lockInterruptibly();
      try {
        return awaitPlace();
      } finally {
        turn.unlock();
      }
    } catch (InterruptedException e) {
      finish();
      throw e;
    }
  }

  private synchronized Place awaitPlace() throws InterruptedException {
    while (taken.size() * sampledBytes > roomBytes * samples) {
      long left = taken.getFirst().sinceNanos + holdNanos - System.nanoTime();
      if (left > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      } else {
        // Until it comes, its answer counts as empty.
        taken.removeFirst();
        samples++;
      }
    }
    Place place = new Place();
    taken.add(place);
    return place;
  }

  private synchronized void finish() {
    if (--unfinished == 0) {
      samples = 1;
      sampledBytes = FIRST_BYTES;
    }
    notifyAll();
  }
}
