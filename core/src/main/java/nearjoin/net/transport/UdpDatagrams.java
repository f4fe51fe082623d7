package nearjoin.net.transport;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** Datagrams by UDP, on the node's port number. */
public final class UdpDatagrams implements Datagrams, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(UdpDatagrams.class.getName());
  private static final int MOST_BYTES = 512;

  /** Anyone can send packets, so those past this number are dropped. */
  private static final int MOST_AT_ONCE = 2048;

  private final InetSocketAddress local;
  private final Peers peers;
  private final TransportContext context;
  private final Function<String, Optional<Instant>> expiries;
  private final Map<String, Outlet> outlets = new ConcurrentHashMap<>();
  private final Semaphore places = new Semaphore(MOST_AT_ONCE);
  private @Nullable DatagramSocket listener;
  private volatile boolean closed;

  private record Outlet(Address address, DatagramSocket socket) {}

  UdpDatagrams(
      InetSocketAddress local,
      Peers peers,
      TransportContext context,
      Function<String, Optional<Instant>> expiries) {
    this.expiries = expiries;
    this.local = local;
    this.peers = peers;
    this.context = context;
  }

  @Override
  public Optional<Instant> certificateExpiry(String peer) {
    return expiries.apply(peer);
  }

  @Override
  public synchronized boolean serve(String phase, Handler handler) {
    try {
      DatagramSocket socket = new DatagramSocket(local);
      listener = socket;
      Thread.startVirtualThread(() -> listen(socket, phase, handler));
      return true;
    } catch (IOException e) {
      LOG.log(Level.WARNING, "No UDP on {0}, so writes cost more bytes: {1}", local, e);
      return false;
    }
  }

  @Override
  public <T> Optional<T> exchange(
      String peer,
      String phase,
      byte[] question,
      Duration wait,
      Function<byte[], Optional<T>> reader)
      throws InterruptedException {
    long endNanos = System.nanoTime() + wait.toNanos();
    try {
      DatagramSocket socket = socketTo(peer);
      context.traffic().add(peer, phase, question.length, 0);
      crossLink(peer, question);
      socket.send(new DatagramPacket(question, question.length));
      while (endNanos - System.nanoTime() > 0) {
        socket.setSoTimeout(1 + (int) TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime()));
        byte[] answer = contentOf(receive(socket));
        context.traffic().add(peer, phase, 0, answer.length);
        Optional<T> accepted = reader.apply(answer);
        if (accepted.isPresent()) {
          return accepted;
        }
      }
    } catch (IOException _) {
      // A new socket looks the host up again.
      Optional.ofNullable(outlets.remove(peer)).ifPresent(outlet -> outlet.socket().close());
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
    return Optional.empty();
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (listener != null) {
      listener.close();
    }
    outlets.values().forEach(outlet -> outlet.socket().close());
  }

  private DatagramSocket socketTo(String peer) throws IOException {
    Address address = peers.address(peer).orElseThrow(() -> new IOException("No address."));
    Outlet known = outlets.get(peer);
    if (known != null && known.address().equals(address)) {
      return known.socket();
    } else if (known != null) {
      known.socket().close();
    }
    InetSocketAddress remote = address.resolve();
    // A node that listens on one address sends from it, as firewalls expect.
    DatagramSocket socket = new DatagramSocket(new InetSocketAddress(local.getAddress(), 0));
    outlets.put(peer, new Outlet(address, socket));
    if (closed) {
      throw new IOException("This node is stopping.");
    }
    socket.connect(remote);
    return socket;
  }

  private void listen(DatagramSocket socket, String phase, Handler handler) {
    while (!socket.isClosed()) {
      try {
        DatagramPacket packet = receive(socket);
        byte[] question = contentOf(packet);
        SocketAddress source = packet.getSocketAddress();
        if (places.tryAcquire()) {
          Thread.startVirtualThread(() -> answer(socket, source, question, phase, handler));
        }
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "No packet was received: {0}", e);
      }
    }
  }

  private void answer(
      DatagramSocket socket, SocketAddress source, byte[] question, String phase, Handler handler) {
    try {
      Answer answer = handler.answer(question);
      if (answer.peer() != null) {
        context.traffic().add(answer.peer(), phase, answer.bytes().length, question.length);
        crossLink(answer.peer(), answer.bytes());
      }
      socket.send(new DatagramPacket(answer.bytes(), answer.bytes().length, source));
    } catch (IOException | InterruptedException | NearjoinException e) {
      LOG.log(Level.DEBUG, "A packet was not answered: {0}", e);
    } finally {
      places.release();
    }
  }

  private void crossLink(String peer, byte[] bytes) throws InterruptedException {
    Shaper shaper = context.shaperTowards(peer);
    shaper.outbound().pass(bytes.length);
    shaper.delay();
  }

  private static DatagramPacket receive(DatagramSocket socket) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[MOST_BYTES], MOST_BYTES);
    socket.receive(packet);
    return packet;
  }

  private static byte[] contentOf(DatagramPacket packet) {
    return Arrays.copyOf(packet.getData(), packet.getLength());
  }
}
