package nearjoin.net.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.TlsContexts;

/**
 * The transport of real nodes. It dials a peer at the first call, and keeps the connection.
 *
 * <p>A certificate does not tell an office from a clone of its machine, but its address does. So a
 * call goes over a connection that the peer dialled only if its {@link Route} allows that, or if
 * the peer has no known address.
 */
public final class TlsTransport implements Transport, AutoCloseable {
  /**
   * Most firewalls have forgotten a connection by then, and finding that out costs a new one's
   * bytes.
   */
  private static final Duration LONGEST_IDLE = Duration.ofHours(1);

  private static final Duration PATIENCE_WITH_REPLACEMENT = Duration.ofSeconds(30);
  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofSeconds(2);

  /** A path that takes longer for a handshake may have been down. */
  private static final Duration PROMPT_HANDSHAKE = Duration.ofSeconds(3);

  private static final int PROBED_AT_ONCE = 2;

  private static final String REPLACED =
      "it stopped answering on one connection, and has another now";

  private final String self;
  private final Peers peers;
  private final TransportContext context;
  private final Handshake handshake;
  private final Acceptor acceptor;
  private final UdpDatagrams datagrams;
  private final Map<String, Connection> dialled = new ConcurrentHashMap<>();
  private final Map<String, Connection> accepted = new ConcurrentHashMap<>();
  private final Map<String, Lock> dialling = new ConcurrentHashMap<>();
  private final Map<Route, CallWindow> windows = new ConcurrentHashMap<>();
  private final Stalls stalls = new Stalls();
  private volatile boolean closed;

  /**
   * How a node joins the network. It is the office that its identity names.
   *
   * @param memoryBytes for large incoming requests, and as much again for answers
   */
  public record Options(
      Supplier<Identity> identity, Path authority, Address listen, Shaper shaper, int memoryBytes) {
    /** Gives each of the two budgets an eighth of the heap. */
    public Options(Supplier<Identity> identity, Path authority, Address listen, Shaper shaper) {
      this(
          identity,
          authority,
          listen,
          shaper,
          (int) Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30));
    }
  }

  private TlsTransport(Options options, Peers peers, Traffic traffic) {
    this.self = Certificates.office(options.identity().get().certificate());
    this.peers = peers;
    this.context =
        TransportContext.of(
            options.shaper(),
            peers,
            traffic,
            options.memoryBytes(),
            new IsolationGuard(this::probeSome, this::closeStalled));
    SSLContext tls = TlsContexts.mutual(options.identity(), options.authority());
    this.acceptor = new Acceptor(options.listen());
    this.handshake = new Handshake(tls, context, acceptor.address());
    this.datagrams =
        new UdpDatagrams(
            new InetSocketAddress(acceptor.address(), acceptor.port()),
            peers,
            context,
            this::certificateExpiry);
  }

  public static TlsTransport open(Options options, Peers peers, Traffic traffic) {
    TlsTransport transport = new TlsTransport(options, peers, traffic);
    peers.onRevocation(() -> transport.connections().forEach(transport::closeIfUnwanted));
    SiteLink.share(transport, options.shaper(), peers);
    transport.acceptor.start(transport.handshake, transport::adopt);
    return transport;
  }

  @Override
  public String self() {
    return self;
  }

  /** The port that it listens on, which the system chose if the address had port 0. */
  public int port() {
    return acceptor.port();
  }

  @Override
  public byte[] call(String peer, Route route, byte[] request, Duration patience)
      throws InterruptedException {
    Routes.checkSize(request);
    context.routes().requireInService();
    if (closed) {
      throw Failure.unreachable(peer, "this node is stopping");
    }
    if (peer.equals(self)) {
      return context.routes().answerOwn(self, route, request);
    }
    CallWindow.Place place = windowOf(route).enter();
    int unaskedBytes = 0;
    try {
      context.isolation().await(peer, patience);
      byte[] answer = callOver(connectionTo(peer, route, patience), route, request, patience);
      unaskedBytes = answer.length <= Frame.CHUNK_BYTES ? answer.length : 0;
      return answer;
    } finally {
      place.leave(unaskedBytes);
    }
  }

  @Override
  public void serve(Route route, Handler handler) {
    context.routes().serve(route, handler);
  }

  @Override
  public Optional<Datagrams> datagrams() {
    return Optional.of(datagrams);
  }

  @Override
  public Map<String, Arrivals.Total> arrivals() {
    return context.arrivals().totals();
  }

  @Override
  public Set<String> stalledPeers() {
    return stalls.peers(System.nanoTime());
  }

  /** Whether a call failed only since a new connection took its own one's place. */
  public static boolean wasReplaced(NearjoinException failure) {
    return String.valueOf(failure.getMessage()).contains(REPLACED);
  }

  /**
   * Makes this node look absent until {@link #resume}. All calls from and to it fail as {@code
   * UNREACHABLE}, also those under way.
   */
  public void suspend(String why) {
    context.routes().setOutage(Failure.unreachable(self, why).getMessage());
    connections().forEach(connection -> connection.close("this node has withdrawn, as " + why));
  }

  public void resume() {
    context.routes().setOutage(null);
  }

  /** Fails the calls under way. Handlers run to their end, but their answers go nowhere. */
  @Override
  public void close() {
    closed = true;
    acceptor.close();
    datagrams.close();
    connections().forEach(this::closeIfUnwanted);
  }

  private byte[] callOver(Connection connection, Route route, byte[] request, Duration patience)
      throws InterruptedException {
    String peer = connection.peer();
    try {
      byte[] answer = connection.call(route, request, patience);
      stalls.noteAnswer(peer, route);
      return answer;
    } catch (NearjoinException e) {
      if (connection.isStalled()) {
        stalls.noteStall(peer, route, System.identityHashCode(connection), System.nanoTime());
      }
      throw e;
    }
  }

  /** Each route has its own, so that a vote never waits behind a round of calls to all offices. */
  private CallWindow windowOf(Route route) {
    return windows.computeIfAbsent(
        route, _ -> new CallWindow(context.shaper().likelyRate().bytesIn(CallWindow.QUEUE)));
  }

  private Connection connectionTo(String peer, Route route, Duration patience)
      throws InterruptedException {
    Lock lock = dialling.computeIfAbsent(peer, _ -> new ReentrantLock());
    Optional<Connection> open = usable(peer, route);
    if (open.isPresent()) {
      return open.get();
    }
    if (!lock.tryLock(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      throw Failure.unreachable(peer, "it does not take the connection");
    }
    try {
      open = usable(peer, route);
      return open.isPresent() ? open.get() : adopt(dial(peer, patience));
    } finally {
      lock.unlock();
    }
  }

  /** The latest, since a connection from before a renewal may still be open. */
  private Optional<Instant> certificateExpiry(String peer) {
    return Stream.concat(
            Stream.ofNullable(dialled.get(peer)), Stream.ofNullable(accepted.get(peer)))
        .filter(Connection::isOpen)
        .map(connection -> connection.channel().expiry())
        .max(Comparator.naturalOrder());
  }

  /** Of two connections, the one heard from last: the other may date from before a restart. */
  private Optional<Connection> usable(String peer, Route route) {
    boolean mayCallBack = route.anyProcess() || peers.address(peer).isEmpty();
    return Stream.concat(
            Stream.ofNullable(dialled.get(peer)).filter(own -> leadsToAddressOf(own, peer)),
            Stream.ofNullable(mayCallBack ? accepted.get(peer) : null))
        .filter(connection -> connection.isOpen() && !connection.channel().isExpired())
        .filter(connection -> System.nanoTime() - heardNanos(connection) < LONGEST_IDLE.toNanos())
        .max((one, other) -> Long.signum(heardNanos(one) - heardNanos(other)));
  }

  /** An office that has moved may have left a process behind. */
  private boolean leadsToAddressOf(Connection connection, String peer) {
    return peers.address(peer).equals(connection.channel().dialledAddress());
  }

  /**
   * After a partition, TCP may rest for as long again, and a firewall may have forgotten the
   * connection for good. If a new one gets through first, the callers are told to ask again.
   */
  private void replaceIfSilent(Connection doubted) {
    long heard = heardNanos(doubted);
    long doubtedNanos = System.nanoTime();
    BooleanSupplier silent = () -> doubted.hasCallers() && heardNanos(doubted) == heard;
    try {
      while (silent.getAsBoolean()) {
        try {
          context.isolation().await(doubted.channel().peer(), PATIENCE_WITH_REPLACEMENT);
          Channel fresh = dial(doubted.channel().peer(), PATIENCE_WITH_REPLACEMENT);
          if (silent.getAsBoolean()) {
            if (System.nanoTime() - doubtedNanos < PROMPT_HANDSHAKE.toNanos()) {
              doubted.markStalled();
            }
            adopt(fresh);
            doubted.close(REPLACED);
          } else {
            fresh.close();
          }
        } catch (NearjoinException _) {
          Thread.sleep(PAUSE_AFTER_REFUSAL);
        }
      }
    } catch (InterruptedException _) {
      // The callers' own patience ends their wait.
    }
  }

  /** Those heard from last are the likeliest to be up. */
  private void probeSome() {
    connections()
        .map(connection -> Map.entry(connection, heardNanos(connection)))
        .sorted((one, other) -> Long.signum(other.getValue() - one.getValue()))
        .limit(PROBED_AT_ONCE)
        .forEach(heard -> heard.getKey().probe());
  }

  private void closeStalled() {
    connections()
        .filter(connection -> connection.channel().isUnanswered())
        .forEach(connection -> connection.close("this node's link was down"));
  }

  private Channel dial(String peer, Duration patience) throws InterruptedException {
    Address address =
        peers.address(peer).orElseThrow(() -> Failure.unreachable(peer, "its address is unknown"));
    try {
      return handshake.dial(peer, address, patience);
    } catch (IOException e) {
      peers.noteUnanswered(peer, address);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      throw Failure.unreachable(peer, e.getMessage() + " (" + address + ")");
    }
  }

  private Connection adopt(Channel channel) {
    Connection connection =
        new Connection(
            channel, context, doubted -> Thread.startVirtualThread(() -> replaceIfSilent(doubted)));
    Map<String, Connection> kept = channel.dialled() ? dialled : accepted;
    // Checked before, so that a revoked certificate displaces nobody, and after, in case of a race.
    closeIfUnwanted(connection);
    if (connection.isOpen()) {
      Connection earlier = kept.put(channel.peer(), connection);
      if (earlier != null) {
        earlier.close(REPLACED);
      }
      closeIfUnwanted(connection);
      if (channel.dialled()) {
        connection.finishHandshakeSoon();
      }
      Thread.startVirtualThread(
          () -> {
            connection.read();
            if (kept.remove(channel.peer(), connection)) {
              peers.noteDisconnect(channel.peer());
            }
          });
    }
    return connection;
  }

  private void closeIfUnwanted(Connection connection) {
    X509Certificate certificate = connection.channel().certificate();
    if (closed) {
      connection.close("this node is stopping");
    } else if (peers.isRevoked(certificate)) {
      connection.close("its certificate " + Certificates.serial(certificate) + " is revoked");
    } else if (connection.channel().isExpired()) {
      // The JDK does not look at the dates again when it resumes a session.
      connection.close("its certificate has expired");
    }
  }

  Stream<Connection> connections() {
    return Stream.concat(dialled.values().stream(), accepted.values().stream());
  }

  private static long heardNanos(Connection connection) {
    return connection.channel().socket().heardNanos();
  }
}
