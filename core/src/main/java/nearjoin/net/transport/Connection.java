package nearjoin.net.transport;

import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Frame.Kind;
import nearjoin.net.transport.MemoryBudget.Lease;
import org.jspecify.annotations.Nullable;

/**
 * Many calls at once, in both directions, over one {@link Channel}.
 *
 * <p>The reader never blocks on anything but the socket. Every write runs on a virtual thread that
 * only this class knows, because an interrupt in the middle of one would close the socket.
 */
final class Connection {
  /**
   * Further calls of one route to the same peer wait for a place. Routes share none, since a
   * handler may call its caller back, and would then wait for a place that only its own answer
   * frees.
   */
  static final int MAX_CALLS = 128;

  private static final Duration LONGEST_WAIT_FOR_A_PLACE = Duration.ofMinutes(10);

  private static final int MAX_PROBE_REPLIES = 256;

  /** Enough for several busy routes, and for handlers that outlive the calls given up. */
  private static final int MAX_EXCHANGES = 16 * MAX_CALLS;

  /** How long a caller may stay silent in the middle of a large request or answer. */
  private static final Duration PATIENCE_WITH_CALLERS = Duration.ofMinutes(2);

  private static final Duration LONGEST_HANDSHAKE_DELAY = Duration.ofSeconds(1);

  private final Channel channel;
  private final TransportContext context;
  private final Liveness liveness;
  private final Map<Long, Exchange> exchanges = new ConcurrentHashMap<>();
  private final Map<Route, Semaphore> placesByRoute = new ConcurrentHashMap<>();
  private final AtomicLong nextCall;
  private final Semaphore probeReplies = new Semaphore(MAX_PROBE_REPLIES);
  private final AtomicReference<@Nullable NearjoinException> closing = new AtomicReference<>();

  private volatile boolean stalled;

  private interface Task {
    void run() throws InterruptedException;
  }

  /** {@code onDoubt} hears that a caller's probe has had no reply. It must not block. */
  Connection(Channel channel, TransportContext context, Consumer<Connection> onDoubt) {
    this.channel = channel;
    this.context = context;
    this.nextCall = new AtomicLong(channel.dialled() ? 2 : 1);
    this.liveness =
        new Liveness(
            channel.socket(), context.congestion(), this::probe, () -> onDoubt.accept(this));
  }

  Channel channel() {
    return channel;
  }

  Liveness liveness() {
    return liveness;
  }

  boolean isOpen() {
    return closing.get() == null;
  }

  /** It is silent, although the path has just carried a whole handshake without delay. */
  void markStalled() {
    stalled = true;
  }

  boolean isStalled() {
    return stalled;
  }

  /** Whether this end began the call of that number. */
  boolean isOwn(long call) {
    return ((call ^ nextCall.get()) & 1) == 0;
  }

  boolean hasCallers() {
    return isOpen()
        && placesByRoute.values().stream().anyMatch(it -> it.availablePermits() < MAX_CALLS);
  }

  String peer() {
    return channel.peer();
  }

  /** For a connection that was dialled. The peer waits only so long for a first frame. */
  void finishHandshakeSoon() {
    spawn(
        () -> {
          Thread.sleep(LONGEST_HANDSHAKE_DELAY);
          try {
            channel.finishHandshake();
          } catch (IOException e) {
            close(String.valueOf(e.getMessage()));
          }
        });
  }

  byte[] call(Route route, byte[] request, Duration patience) throws InterruptedException {
    Semaphore places = placesByRoute.computeIfAbsent(route, _ -> new Semaphore(MAX_CALLS, true));
    if (!places.tryAcquire(LONGEST_WAIT_FOR_A_PLACE.toSeconds(), TimeUnit.SECONDS)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "%s is still busy with earlier calls for %s.".formatted(peer(), route.phase()));
    }
    Exchange exchange = open(nextCall.getAndAdd(2), route.phase(), patience);
    Thread sender = spawn(() -> exchange.send(Kind.REQUEST, route.id(), request));
    boolean answered = false;
    try {
      Frame head = exchange.awaitHead();
      // The kernel took the request at once. Only the answer shows when the link has carried it.
      context.congestion().note(channel.peer(), request.length, System.nanoTime());
      try (Lease _ = context.answerRoom().take(head.size())) {
        byte[] answer = exchange.receive(head);
        answered = true;
        if (head.kind() == Kind.FAILURE) {
          throw Failure.decode(answer);
        }
        return answer;
      }
    } finally {
      finish(exchange);
      places.release();
      if (!answered) {
        cancel(exchange, sender);
      }
    }
  }

  /** Reads frames until the connection ends. */
  void read() {
    try {
      while (isOpen()) {
        dispatch(channel.read(this::phaseOf));
      }
    } catch (EOFException e) {
      close("it closed the connection");
    } catch (IOException | NearjoinException e) {
      close(String.valueOf(e.getMessage()));
    } finally {
      close("the connection's reader failed");
    }
  }

  void close(String why) {
    NearjoinException reason = Failure.unreachable(channel.peer(), why);
    if (closing.compareAndSet(null, reason)) {
      channel.close();
      // Not on this thread, which may hold the lock of one exchange while another's holder is here.
      spawn(() -> exchanges.values().forEach(exchange -> exchange.end(reason)));
    }
  }

  void write(Frame frame, String phase) {
    try {
      channel.write(frame, phase);
    } catch (IOException e) {
      close(String.valueOf(e.getMessage()));
    }
    if (frame.kind() == Kind.MORE) {
      liveness.noteProgress();
    }
  }

  /** Asks the peer for a sign of life. */
  void probe() {
    signal(Frame.signal(Kind.PROBE, 0, 0), Traffic.UPKEEP);
  }

  /** Sends a frame of a few bytes in the background, ahead of all that waits for the link. */
  void signal(Frame frame, String phase) {
    spawn(() -> writeSignal(frame, phase));
  }

  /**
   * A waiter's patience is spent. The connection is closed, so that the next call dials afresh,
   * unless the waiter was hasty and a more patient one still hopes for it.
   */
  NearjoinException onSilence(Duration patience) {
    String why = "it stopped answering";
    if (patience.compareTo(PATIENCE_WITH_CALLERS) >= 0
        || exchanges.values().stream()
            .allMatch(other -> other.patience().compareTo(patience) <= 0)) {
      close(why);
    }
    return Failure.unreachable(channel.peer(), why);
  }

  private void dispatch(Frame frame) {
    context.isolation().noteHeard();
    Exchange exchange = exchanges.get(frame.call());
    if (frame.kind() == Kind.PROBE) {
      answerProbe();
    } else if (frame.kind() == Kind.REQUEST) {
      beginServing(frame);
    } else if (exchange != null && frame.kind() == Kind.CANCEL) {
      exchange.end(Failure.unreachable(channel.peer(), "it gave up the call"));
    } else if (exchange != null) {
      exchange.accept(frame);
    }
  }

  /**
   * A peer probes again only after it has heard something, so replies pile up only if it is broken.
   */
  private void answerProbe() {
    if (!probeReplies.tryAcquire()) {
      throw ByteReader.malformed("a flood of probes");
    }
    spawn(
        () -> {
          writeSignal(Frame.signal(Kind.ALIVE, 0, 0), Traffic.UPKEEP);
          probeReplies.release();
        });
  }

  private void beginServing(Frame head) {
    if (isOwn(head.call()) || exchanges.containsKey(head.call())) {
      throw ByteReader.malformed("a call number that is not the peer's to use");
    }
    if (channel.isExpired()) {
      close("its certificate has expired");
    } else if (exchanges.size() >= MAX_EXCHANGES) {
      close("it has more than " + MAX_EXCHANGES + " calls under way");
    } else {
      Exchange exchange = open(head.call(), phaseOf(head), PATIENCE_WITH_CALLERS);
      exchange.accept(head);
      spawn(() -> serve(exchange, head));
    }
  }

  private void serve(Exchange exchange, Frame head) throws InterruptedException {
    try {
      Kind kind = Kind.ANSWER;
      byte[] reply;
      try (Lease _ = context.requestRoom().take(head.size())) {
        reply = context.routes().answer(channel.peer(), head.route(), exchange.receive(head));
      } catch (NearjoinException refusal) {
        kind = Kind.FAILURE;
        reply = Failure.encode(refusal);
      }
      exchange.send(kind, 0, reply);
    } catch (OutOfMemoryError e) {
      close("this node ran out of memory");
      throw e;
    } finally {
      finish(exchange);
    }
  }

  /**
   * Lets the peer drop its side. Sent after the request's last frame, so that it never overtakes.
   */
  private void cancel(Exchange exchange, Thread sender) {
    spawn(
        () -> {
          sender.join();
          writeSignal(Frame.signal(Kind.CANCEL, exchange.call(), 0), exchange.phase());
        });
  }

  private void writeSignal(Frame frame, String phase) throws InterruptedException {
    Shaper shaper = context.shaperTowards(peer());
    shaper.delay();
    if (isOpen()) {
      shaper.outbound().book(0);
      write(frame, phase);
    }
  }

  private Exchange open(long call, String phase, Duration patience) {
    Exchange exchange = new Exchange(this, context, call, phase, patience);
    exchanges.put(call, exchange);
    NearjoinException reason = closing.get();
    if (reason != null) {
      exchange.end(reason);
    }
    return exchange;
  }

  private void finish(Exchange exchange) {
    exchanges.remove(exchange.call());
    exchange.end(Failure.unreachable(channel.peer(), "the call is over"));
  }

  private String phaseOf(Frame frame) {
    if (frame.kind() == Kind.REQUEST) {
      return context.routes().phase(frame.route());
    }
    Exchange exchange = exchanges.get(frame.call());
    return exchange == null ? Traffic.UPKEEP : exchange.phase();
  }

  private static Thread spawn(Task task) {
    return Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (NearjoinException | InterruptedException ignored) {
            // The exchange has ended or the peer is silent, which the caller finds out for itself.
          }
        });
  }
}
