package nearjoin.net.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.TlsContexts;

/**
 * The transport of real nodes. It dials a peer at the first call, unless the peer has dialled
 * first, and keeps the connection. If both dial at once both connections stay: idle ones cost
 * nothing.
 */
public final class TlsTransport implements Transport, AutoCloseable {
  private final String self;
  private final Peers peers;
  private final TransportContext station;
  private final Handshake handshake;
  private final Acceptor acceptor;
  private final Map<String, Connection> dialled = new ConcurrentHashMap<>();
  private final Map<String, Connection> accepted = new ConcurrentHashMap<>();
  private final Map<String, Lock> dialling = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /**
   * How a node joins the network. It is the office that its identity names.
   *
   * @param memoryBytes for large incoming requests, and as much again for answers
   */
  public record Options(
      Identity identity, Path authority, Address listen, Shaper shaper, int memoryBytes) {
    /** Gives each of the two budgets an eighth of the heap. */
    public Options(Identity identity, Path authority, Address listen, Shaper shaper) {
      this(
          identity,
          authority,
          listen,
          shaper,
          (int) Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30));
    }
  }

  private TlsTransport(Options options, Peers peers, Traffic traffic) {
    this.self = Certificates.office(options.identity().certificate());
    this.peers = peers;
    this.station = TransportContext.of(options.shaper(), traffic, options.memoryBytes());
    SSLContext tls = TlsContexts.mutual(options.identity(), options.authority());
    this.acceptor = new Acceptor(options.listen());
    this.handshake = new Handshake(tls, station, acceptor.address());
  }

  public static TlsTransport open(Options options, Peers peers, Traffic traffic) {
    TlsTransport transport = new TlsTransport(options, peers, traffic);
    peers.onRevocation(() -> transport.connections().forEach(transport::closeIfUnwanted));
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
    if (closed) {
      throw Failure.unreachable(peer, "this node is stopping");
    }
    return peer.equals(self)
        ? station.routes().answerOwn(self, route, request)
        : connectionTo(peer, patience).call(route, request, patience);
  }

  @Override
  public void serve(Route route, Handler handler) {
    station.routes().serve(route, handler);
  }

  /** Fails the calls under way. Handlers run to their end, but their answers go nowhere. */
  @Override
  public void close() {
    closed = true;
    acceptor.close();
    connections().forEach(this::closeIfUnwanted);
  }

  private Connection connectionTo(String peer, Duration patience) throws InterruptedException {
    Lock lock = dialling.computeIfAbsent(peer, _ -> new ReentrantLock());
    Optional<Connection> open = freshest(peer);
    if (open.isPresent()) {
      return open.get();
    }
    if (!lock.tryLock(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      throw Failure.unreachable(peer, "it does not take the connection");
    }
    try {
      open = freshest(peer);
      return open.isPresent() ? open.get() : dial(peer, patience);
    } finally {
      lock.unlock();
    }
  }

  /** Of two connections, the one heard from last: the other may date from before a restart. */
  private Optional<Connection> freshest(String peer) {
    return Stream.concat(
            Stream.ofNullable(dialled.get(peer)), Stream.ofNullable(accepted.get(peer)))
        .filter(connection -> connection.isOpen() && !connection.channel().isExpired())
        .max((one, other) -> Long.signum(heardNanos(one) - heardNanos(other)));
  }

  private Connection dial(String peer, Duration patience) throws InterruptedException {
    Address address =
        peers.address(peer).orElseThrow(() -> Failure.unreachable(peer, "its address is unknown"));
    try {
      return adopt(handshake.dial(peer, address, patience));
    } catch (IOException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      throw Failure.unreachable(peer, e.getMessage() + " (" + address + ")");
    }
  }

  private Connection adopt(Channel channel) {
    Connection connection = new Connection(channel, station);
    Map<String, Connection> kept = channel.dialled() ? dialled : accepted;
    // Checked before, so that a revoked certificate displaces nobody, and after, in case of a race.
    closeIfUnwanted(connection);
    if (connection.isOpen()) {
      Connection earlier = kept.put(channel.peer(), connection);
      if (earlier != null) {
        earlier.close("it has connected anew");
      }
      closeIfUnwanted(connection);
      Thread.startVirtualThread(
          () -> {
            connection.read();
            kept.remove(channel.peer(), connection);
          });
    }
    return connection;
  }

  private void closeIfUnwanted(Connection connection) {
    if (closed) {
      connection.close("this node is stopping");
    } else if (peers.isRevoked(connection.channel().serial())) {
      connection.close("its certificate " + connection.channel().serial() + " is revoked");
    }
  }

  private Stream<Connection> connections() {
    return Stream.concat(dialled.values().stream(), accepted.values().stream());
  }

  private static long heardNanos(Connection connection) {
    return connection.channel().socket().heardNanos();
  }
}
