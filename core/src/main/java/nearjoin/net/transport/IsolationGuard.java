package nearjoin.net.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a node whose own link may be down from calling hundreds of peers. TCP would send each
 * request about nine times a minute, and each connection would then be replaced.
 *
 * <p>While nothing is heard from anyone, only a few peers are called. Calls to others wait for the
 * first sign of life, which on a working link takes one round trip. Now and then one more is let
 * through, in case those few are the ones that are down.
 */
final class IsolationGuard {
  static final int FEW_PEERS = 8;

  private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int WAIT_TO_GAP = 8;

  /** After so long, TCP may rest for many seconds before it repeats what was lost. */
  private static final long OUTAGE_NANOS = Duration.ofSeconds(10).toNanos();

  private final Runnable probeSome;
  private final Runnable onOutageEnd;
  private final Set<String> tried = new HashSet<>();
  private final Deque<Thread> waiting = new ArrayDeque<>();
  private volatile long heardNanos = System.nanoTime() - QUIET_NANOS;
  private volatile boolean anyTried;
  private long firstHeldNanos;
  private long nextTurnNanos;
  private boolean holding;

  /**
   * Neither may block.
   *
   * @param probeSome asks a few connected peers for a sign of life
   * @param onOutageEnd runs before the calls go on, if they were held for long
   */
  IsolationGuard(Runnable probeSome, Runnable onOutageEnd) {
    this.onOutageEnd = onOutageEnd;
    this.probeSome = probeSome;
  }

  /** Something has come from the network, if only a refusal. */
  void noteHeard() {
    heardNanos = System.nanoTime();
    if (anyTried) {
      reopen();
    }
  }

  /** Returns when the peer may be called, or throws once the patience is spent. */
  void await(String peer, Duration patience) throws InterruptedException {
    long heard = heardNanos;
    if (System.nanoTime() - heard >= QUIET_NANOS) {
      awaitTurn(peer, heard, System.nanoTime() + patience.toNanos());
    }
  }

  private synchronized void awaitTurn(String peer, long heard, long endNanos)
      throws InterruptedException {
    anyTried = true;
    waiting.add(Thread.currentThread());
    try {
      while (heardNanos == heard && !admit(peer)) {
        long now = System.nanoTime();
        if (now - endNanos >= 0) {
          throw Failure.unreachable(peer, "this node hears no other, so its own link may be down");
        }
        TimeUnit.NANOSECONDS.timedWait(
            this, Math.min(endNanos - now, Math.max(nextTurnNanos - now, QUIET_NANOS / 4)));
      }
    } finally {
      waiting.remove(Thread.currentThread());
    }
  }

  private boolean admit(String peer) {
    long now = System.nanoTime();
    if (tried.size() < FEW_PEERS || tried.contains(peer)) {
      tried.add(peer);
      return true;
    } else if (!holding) {
      holding = true;
      firstHeldNanos = now;
      nextTurnNanos = now + QUIET_NANOS;
      // The calls that are out may have slow handlers.
      probeSome.run();
    } else if (now - nextTurnNanos >= 0 && Thread.currentThread().equals(waiting.peek())) {
      nextTurnNanos = now + Math.max(QUIET_NANOS, (now - firstHeldNanos) / WAIT_TO_GAP);
      return tried.add(peer);
    }
    return false;
  }

  private synchronized void reopen() {
    if (holding && System.nanoTime() - firstHeldNanos > OUTAGE_NANOS) {
      onOutageEnd.run();
    }
    anyTried = false;
    holding = false;
    tried.clear();
    notifyAll();
  }
}
