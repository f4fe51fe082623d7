package nearjoin.join.signatures.slices.head;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.Inventory;
import nearjoin.join.signatures.slices.SliceRoutes;
import nearjoin.net.transport.Route;
import org.jspecify.annotations.Nullable;

/**
 * A head's dealings with one hub's slice. Any thread may use it.
 *
 * <pre>
 * UNKNOWN   a greeting is answered                  PRESENT
 * UNKNOWN   a greeting fails                        ABSENT
 * PRESENT   a run begins, or its ticket is void     UNKNOWN
 * PRESENT   a request fails otherwise, or often     ABSENT
 * ABSENT    a greeting, after a pause, is answered  PRESENT
 * </pre>
 */
final class HubLink implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(HubLink.class.getName());

  /**
   * A restart, an erasure and a damaged file each void a ticket, and are mended by asking again.
   */
  private static final int FAILURES_WITHOUT_PAUSE = 3;

  private static final int LONGEST_PAUSE_TICKS = 15;

  private enum State {
    UNKNOWN,
    PRESENT,
    ABSENT
  }

  final String hub;
  private final SignatureContext node;
  private final Set<Long> segments = new HashSet<>();
  private State state = State.UNKNOWN;
  private @Nullable FutureTask<Inventory> greeting;
  private long ticket;
  private int cores;
  private long roomBytes;
  private int failures;
  private String reason = "";
  private long absentSinceNanos;
  private long retryAtNanos;

  HubLink(SignatureContext node, String hub) {
    this.node = node;
    this.hub = hub;
  }

  /** Starts a greeting, if one is due. No request may be under way. */
  synchronized void greet(Greeting message) {
    boolean due =
        state == State.UNKNOWN || (state == State.ABSENT && System.nanoTime() - retryAtNanos >= 0);
    if (due && greeting == null) {
      greeting =
          new FutureTask<>(
              () ->
                  Inventory.decode(
                      SliceRoutes.call(node, hub, SliceRoutes.GREET, message.encode())));
      Thread.startVirtualThread(greeting);
      retryAtNanos = System.nanoTime();
    }
  }

  /**
   * Takes the greeting's outcome. An absent hub is waited for only in the greeting's first tick.
   * Throws {@code SUPERSEDED} if the slice has a later head.
   */
  void awaitGreeting() throws InterruptedException {
    FutureTask<Inventory> awaited;
    long nanos;
    synchronized (this) {
      awaited = greeting;
      nanos =
          state == State.ABSENT
              ? retryAtNanos + node.ticks(1).toNanos() - System.nanoTime()
              : Long.MAX_VALUE;
    }
    try {
      if (awaited != null) {
        accept(awaited.get(nanos, TimeUnit.NANOSECONDS));
      }
    } catch (TimeoutException _) {
      // A later call takes it.
    } catch (ExecutionException e) {
      refuse(Parallel.explain(e));
    }
  }

  /** Empty if it fails. The hub is then not present until it has been greeted again. */
  Optional<byte[]> call(Route route, Consumer<ByteWriter> request) throws InterruptedException {
    try {
      return isPresent()
          ? Optional.of(SliceRoutes.call(node, hub, route, ticket(), request))
          : Optional.empty();
    } catch (NearjoinException e) {
      fail(e);
      return Optional.empty();
    }
  }

  synchronized void fail(NearjoinException failure) {
    if (state == State.PRESENT) {
      if (failure.code() == ErrorCode.STATE_LOST && failures++ < FAILURES_WITHOUT_PAUSE) {
        state = State.UNKNOWN;
      } else {
        becomeAbsent(failure);
      }
    }
  }

  /** What it holds is to be asked again. */
  synchronized void doubt() {
    state = state == State.PRESENT ? State.UNKNOWN : state;
  }

  /** A new run gives it a new chance. */
  synchronized void beginRun() {
    doubt();
    close();
    failures = 0;
    retryAtNanos = System.nanoTime();
  }

  synchronized boolean isPresent() {
    return state == State.PRESENT;
  }

  synchronized boolean isAbsent() {
    return state == State.ABSENT;
  }

  /** Whether it is not present, but has not yet been absent for so long. */
  synchronized boolean mayReturnWithin(Duration grace) {
    return state == State.UNKNOWN
        || (state == State.ABSENT && System.nanoTime() - absentSinceNanos < grace.toNanos());
  }

  synchronized String reason() {
    return reason;
  }

  synchronized long ticket() {
    return ticket;
  }

  synchronized int cores() {
    return cores;
  }

  /** Their numbers, as of its last answer. */
  synchronized Set<Long> segments() {
    return new HashSet<>(segments);
  }

  /** About how many more rows its disk takes. */
  synchronized long roomRows() {
    return roomBytes / Inventory.ROW_BYTES;
  }

  synchronized void noteMade(long number, int rows) {
    roomBytes -= rows * Inventory.ROW_BYTES;
    segments.add(number);
  }

  /** Deletes the other segments, if it holds any. */
  void keep(Predicate<Long> wanted) throws InterruptedException {
    Set<Long> unwanted = segments();
    unwanted.removeIf(wanted);
    long[] numbers = unwanted.stream().mapToLong(Long::longValue).sorted().toArray();
    if (numbers.length > 0 && call(SliceRoutes.DELETE, out -> out.ascending(numbers)).isPresent()) {
      synchronized (this) {
        segments.removeAll(unwanted);
      }
    }
  }

  @Override
  public synchronized void close() {
    if (greeting != null) {
      greeting.cancel(true);
      greeting = null;
    }
  }

  private synchronized void accept(Inventory inventory) {
    greeting = null;
    state = State.PRESENT;
    ticket = inventory.ticket();
    cores = inventory.cores();
    roomBytes = inventory.roomBytes();
    segments.clear();
    Arrays.stream(inventory.segments()).forEach(segments::add);
  }

  private synchronized void refuse(NearjoinException failure) {
    greeting = null;
    if (failure.code() == ErrorCode.SUPERSEDED) {
      throw failure;
    }
    becomeAbsent(failure);
  }

  private void becomeAbsent(NearjoinException failure) {
    reason = String.valueOf(failure.getMessage());
    if (state != State.ABSENT) {
      LOG.log(Level.WARNING, "The join goes on without the hub {0}: {1}", hub, reason);
      absentSinceNanos = System.nanoTime();
    }
    state = State.ABSENT;
    RetryPolicy pauses = new RetryPolicy(node.ticks(1), node.ticks(LONGEST_PAUSE_TICKS));
    retryAtNanos = System.nanoTime() + pauses.pause(failures++).toNanos();
  }
}
