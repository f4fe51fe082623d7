package nearjoin.join.signatures.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.Route;

/**
 * Calls to many peers, one at a time to each, none of which holds up another. Outcomes arrive
 * through a {@link Mailbox}, and only its thread may use this class.
 */
public final class PeerCalls implements AutoCloseable {
  public static final int MOST_NAMED = 1_000;

  /** With this many calls out or fewer, one that takes long is worth naming. */
  private static final int FEW = 8;

  private static final int STRAGGLER_TICKS = 5;
  private static final int PROBE_TICKS = 2;

  /** A peer may be alive and yet stuck, so probes stand in for answers only so long. */
  private static final int MOST_PROBED_TICKS = 150;

  private record Absence(String reason, long sinceNanos, int failures, long retryAtNanos) {}

  private final SignatureContext node;
  private final Mailbox mailbox;
  private final Map<String, Thread> calls = new HashMap<>();
  private final Map<String, Absence> absences = new TreeMap<>();
  private final Set<String> silent = new HashSet<>();

  /** Those that are unanswered. One that has failed stays until its peer's call ends. */
  private final Map<String, Thread> probes = new HashMap<>();

  private long lastNewsNanos = System.nanoTime();
  private long lastSignOfLifeNanos = lastNewsNanos;
  private long lastProbeNanos = lastNewsNanos;

  public PeerCalls(SignatureContext node, Mailbox mailbox) {
    this.node = node;
    this.mailbox = mailbox;
  }

  /** Whether no call to the peer is under way, and the pause after its last failure is over. */
  public boolean isFree(String peer) {
    Absence absence = absences.get(peer);
    return !calls.containsKey(peer)
        && (absence == null || System.nanoTime() - absence.retryAtNanos() >= 0);
  }

  public boolean isAway(String peer) {
    return absences.containsKey(peer);
  }

  /** Whether the peer is away, or had not answered when all others had. */
  public boolean isLate(String peer) {
    return isAway(peer) || silent.contains(peer);
  }

  /** Whether all calls are answered, but for those to peers that are away or have fallen silent. */
  public boolean isQuiet() {
    // After long work on this thread, the news is still in the mailbox.
    if (isOlder(lastSignOfLifeNanos, STRAGGLER_TICKS) && mailbox.isEmpty()) {
      silent.addAll(calls.keySet());
    }
    return calls.keySet().stream().allMatch(peer -> silent.contains(peer) || isAway(peer));
  }

  /**
   * Call it often, to keep peers that are only slow from being taken for silent. When there has
   * been no news for a while, it asks a few of them a question that takes no work. One answer is
   * enough.
   */
  public void probeSlowPeers() {
    if (isOlder(lastSignOfLifeNanos, PROBE_TICKS)
        && isOlder(lastProbeNanos, 1)
        && !isOlder(lastNewsNanos, MOST_PROBED_TICKS)) {
      lastProbeNanos = System.nanoTime();
      calls.keySet().stream()
          .filter(peer -> !isAway(peer) && !probes.containsKey(peer))
          .limit(FEW)
          .forEach(peer -> probes.put(peer, Thread.startVirtualThread(() -> probe(peer))));
    }
  }

  /** Whether a call is under way that has not failed before, however long it takes. */
  public boolean isAnyPresentPeerBusy() {
    return !absences.keySet().containsAll(calls.keySet());
  }

  public <T> void start(String peer, Parallel.Single<T> request, Consumer<T> onAnswer) {
    start(peer, request, onAnswer, _ -> {});
  }

  public <T> void start(
      String peer,
      Parallel.Single<T> request,
      Consumer<T> onAnswer,
      Consumer<NearjoinException> onFailure) {
    Thread thread = Thread.ofVirtual().unstarted(() -> make(peer, request, onAnswer, onFailure));
    calls.put(peer, thread);
    if (!isAway(peer)) {
      noteNews(peer);
    }
    thread.start();
  }

  /** For a call of several messages: one of them has arrived. */
  public void noteNews(String peer) {
    noteSignOfLife(peer);
    lastNewsNanos = lastSignOfLifeNanos;
  }

  /**
   * One message of a call of several, on that call's thread. A peer that keeps answering is not
   * taken for silent, however long the whole call takes.
   */
  public byte[] exchange(String peer, Route route, byte[] request) throws InterruptedException {
    byte[] answer = node.call(peer, route, request);
    mailbox.post(() -> noteNews(peer));
    return answer;
  }

  /** Forgets the peer's failures, and abandons any call to it. */
  public void forget(String peer) {
    absences.remove(peer);
    Optional.ofNullable(calls.remove(peer)).ifPresent(Thread::interrupt);
    endProbe(peer);
  }

  /**
   * Those of the needed peers that are away or silent, with reasons. It names none, or all, or at
   * least {@link #MOST_NAMED}, since an interim result takes a shorter list for all that it lacks.
   */
  public Map<String, String> awaited(Predicate<String> needed) {
    Map<String, String> awaited = new TreeMap<>();
    absences.entrySet().stream()
        .filter(it -> needed.test(it.getKey()))
        .limit(MOST_NAMED)
        .forEach(it -> awaited.put(it.getKey(), it.getValue().reason()));
    if (!awaited.isEmpty() || calls.size() <= absences.size() + FEW) {
      calls.keySet().stream()
          .filter(peer -> needed.test(peer) && silent.contains(peer))
          .limit(MOST_NAMED)
          .forEach(peer -> awaited.putIfAbsent(peer, "It has not answered yet."));
    }
    return awaited;
  }

  @Override
  public void close() {
    List.copyOf(calls.keySet()).forEach(this::forget);
  }

  private <T> void make(
      String peer,
      Parallel.Single<T> request,
      Consumer<T> onAnswer,
      Consumer<NearjoinException> onFailure) {
    try {
      T answer = request.run();
      deliver(
          peer,
          () -> {
            absences.remove(peer);
            noteNews(peer);
            onAnswer.accept(answer);
          });
    } catch (InterruptedException abandoned) {
      // Nobody waits for it.
    } catch (RuntimeException | VirtualMachineError e) {
      NearjoinException failure = Parallel.explain(e);
      deliver(
          peer,
          () -> {
            noteFailure(peer, failure);
            onFailure.accept(failure);
          });
    }
  }

  private void deliver(String peer, Runnable outcome) {
    Thread caller = Thread.currentThread();
    mailbox.post(
        () -> {
          if (calls.remove(peer, caller)) {
            endProbe(peer);
            outcome.run();
          }
        });
  }

  private void noteFailure(String peer, NearjoinException failure) {
    long now = System.nanoTime();
    Absence earlier = absences.getOrDefault(peer, new Absence("", now, 0, now));
    Duration absent = Duration.ofNanos(now - earlier.sinceNanos());
    long pause = node.timing().pauseForAbsent(failure, earlier.failures(), absent).toNanos();
    String reason = String.valueOf(failure.getMessage());
    absences.put(
        peer, new Absence(reason, earlier.sinceNanos(), earlier.failures() + 1, now + pause));
  }

  /** The question touches the peer's disk, so one whose disk hangs stays silent. */
  private void probe(String peer) {
    Thread prober = Thread.currentThread();
    try {
      node.call(peer, SignatureRoutes.CAPACITY, new byte[0]);
      mailbox.post(
          () -> {
            if (probes.remove(peer, prober)) {
              noteSignOfLife(peer);
            }
          });
    } catch (InterruptedException | NearjoinException _) {
      // The call itself will tell what is wrong.
    }
  }

  private void endProbe(String peer) {
    Optional.ofNullable(probes.remove(peer)).ifPresent(Thread::interrupt);
  }

  private void noteSignOfLife(String peer) {
    silent.remove(peer);
    lastSignOfLifeNanos = System.nanoTime();
  }

  private boolean isOlder(long sinceNanos, int ticks) {
    return System.nanoTime() - sinceNanos > node.ticks(ticks).toNanos();
  }
}
