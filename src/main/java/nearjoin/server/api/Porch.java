package nearjoin.server.api;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.net.transport.GuardedListener;
import nearjoin.net.transport.PerSourceLimiter;

/**
 * Listens in place of the JDK's HTTPS server, which stays on loopback, and passes on the encrypted
 * bytes of those who speak. That server refuses the newest connection when it is full, and shows
 * nobody one that has sent nothing, so silent connections could keep every client out of it.
 */
final class Porch implements AutoCloseable {
  /**
   * More than the server keeps: 200 idle connections, the {@link Lobby} and the open requests. The
   * rest are those that it has closed, and whose clients do not read their last bytes.
   */
  private static final int MAX_RELAYED = 512;

  /**
   * Further ones are refused. Evicting instead would fill the server's listen queue with dead
   * connections whenever one source opens them faster than the server can turn them away.
   */
  private static final int MAX_FROM_ONE_SOURCE = 400;

  private final GuardedListener door;
  private final PerSourceLimiter relayed = new PerSourceLimiter(MAX_RELAYED, Duration.ofDays(365));
  private final Map<SocketAddress, InetAddress> sources = new ConcurrentHashMap<>();
  private final Map<ByteBuffer, Integer> relayedBySource = new ConcurrentHashMap<>();

  Porch(InetSocketAddress address, Duration longestSilence) throws IOException {
    door = new GuardedListener(new ServerSocket(), address, longestSilence);
  }

  void open(InetSocketAddress server) {
    door.open((client, firstByte) -> admit(client, firstByte, server), MAX_RELAYED);
  }

  int port() {
    return door.address().getPort();
  }

  /** Who is behind the address that the server sees. */
  Optional<InetAddress> sourceOf(InetSocketAddress seenByServer) {
    return Optional.ofNullable(sources.get(seenByServer));
  }

  @Override
  public void close() {
    door.close();
  }

  private void admit(Socket client, byte firstByte, InetSocketAddress server) throws IOException {
    ByteBuffer source = PerSourceLimiter.sourceOf(client.getInetAddress());
    try (client) {
      if (relayedBySource.merge(source, 1, Integer::sum) <= MAX_FROM_ONE_SOURCE) {
        relayed.enter(client.getInetAddress());
        relay(client, firstByte, server);
      }
    } finally {
      relayed.leave();
      relayedBySource.computeIfPresent(source, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private void relay(Socket client, byte firstByte, InetSocketAddress server) throws IOException {
    try (Socket inner = new Socket(Proxy.NO_PROXY)) {
      inner.connect(server);
      // The server looks at a connection only after its first byte.
      SocketAddress seenByServer = inner.getLocalSocketAddress();
      sources.put(seenByServer, client.getInetAddress());
      try {
        client.setTcpNoDelay(true);
        inner.setTcpNoDelay(true);
        Thread.startVirtualThread(() -> forward(firstByte, client, inner));
        inner.getInputStream().transferTo(client.getOutputStream());
      } finally {
        sources.remove(seenByServer);
      }
    }
  }

  /** Closes only its own direction: the server may have an answer under way. */
  private static void forward(byte firstByte, Socket client, Socket inner) {
    try (Closeable _ = inner::shutdownOutput) {
      inner.getOutputStream().write(firstByte);
      client.getInputStream().transferTo(inner.getOutputStream());
    } catch (IOException ignored) {
      // One end has left, which the other direction finds too.
    }
  }
}
