package nearjoin.net.transport;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Connections to a test's own port that stay silent, or stall after their first byte. */
public final class Strangers implements AutoCloseable {
  private static final int TLS_HANDSHAKE_RECORD = 0x16;

  private final List<Socket> sockets = new ArrayList<>();

  /** From another address than a test's honest clients, which only Linux has on loopback. */
  public static InetAddress elsewhere() throws IOException {
    assumeTrue(NetworkInterface.getByName("lo") != null, "loopback has one address here");
    return InetAddress.ofLiteral("127.0.0.2");
  }

  public Socket silent(InetAddress from, int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port, from, 0);
    sockets.add(socket);
    socket.setSoTimeout(20_000);
    return socket;
  }

  public Socket stalling(InetAddress from, int port) throws IOException {
    Socket socket = silent(from, port);
    socket.getOutputStream().write(TLS_HANDSHAKE_RECORD);
    return socket;
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
