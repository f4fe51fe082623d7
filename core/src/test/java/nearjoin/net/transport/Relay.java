package nearjoin.net.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Stands between two transports, counts what passes, and can swallow it as a dead link does. */
final class Relay implements AutoCloseable {
  final AtomicLong bytes = new AtomicLong();
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Socket> dead = new CopyOnWriteArrayList<>();
  private volatile int largest = Integer.MAX_VALUE;

  Relay(int targetPort) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket near = listener.accept();
              Socket far = new Socket(InetAddress.getLoopbackAddress(), targetPort);
              sockets.addAll(List.of(near, far));
              Thread.startVirtualThread(() -> copy(near, far));
              Thread.startVirtualThread(() -> copy(far, near));
            }
          } catch (IOException ignored) {
            // Closed.
          }
        });
  }

  Address address() {
    return new Address("127.0.0.1", listener.getLocalPort());
  }

  /** The connections open now carry nothing more, and nobody is told. New ones work. */
  void forgetConnections() {
    dead.addAll(sockets);
  }

  /** TCP delivers nothing after a packet that never arrives. */
  void dropLargerThan(int bytes) {
    largest = bytes;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[1 << 16];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        bytes.addAndGet(count);
        if (count > largest) {
          dead.add(from);
        }
        if (!dead.contains(from)) {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException ignored) {
      // Closed.
    }
  }
}
