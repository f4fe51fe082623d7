package nearjoin.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;

/**
 * Partitions real processes without root. Each node has a loopback address of its own, from which
 * it also dials, and is reached through a relay that can hold either direction of a connection.
 * Held bytes arrive once the link is mended, as TCP's retransmissions would.
 */
final class Relays implements AutoCloseable {
  private static final int BUFFER_BYTES = 4096;
  private static final int BACKLOG = 1024;
  private static final long HOLD_CHECK_MS = 20;

  private final Set<List<InetAddress>> cuts = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Optional<Predicate<String>> loses;

  Relays() {
    loses = Optional.empty();
  }

  /** These close a connection in place of passing on a piece whose text meets the test. */
  Relays(Predicate<String> loses) {
    this.loses = Optional.of(loses);
  }

  /** Returns the port, on the node's host, at which the others are to reach it. */
  int open(InetSocketAddress node) throws IOException {
    ServerSocket listener = new ServerSocket(0, BACKLOG, node.getAddress());
    threads.execute(() -> accept(listener, node));
    return listener.getLocalPort();
  }

  void cut(InetAddress from, InetAddress to) {
    cuts.add(List.of(from, to));
  }

  void mend(InetAddress from, InetAddress to) {
    cuts.remove(List.of(from, to));
  }

  /** Interrupting a virtual thread closes the socket on which it waits. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void accept(ServerSocket listener, InetSocketAddress node) {
    try (listener) {
      while (true) {
        Socket caller = listener.accept();
        threads.execute(() -> connect(caller, node));
      }
    } catch (IOException | RejectedExecutionException closed) {
      // The test is over.
    }
  }

  private void connect(Socket caller, InetSocketAddress node) {
    List<InetAddress> outward = List.of(caller.getInetAddress(), node.getAddress());
    try (caller;
        Socket callee = new Socket()) {
      hold(outward);
      callee.connect(node);
      threads.execute(() -> pump(callee, caller, outward.reversed()));
      pump(caller, callee, outward);
    } catch (IOException | InterruptedException | RejectedExecutionException refused) {
      // The node is down, and the caller sees its connection close.
    }
  }

  private void pump(Socket from, Socket to, List<InetAddress> link) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = from.getInputStream();
        OutputStream out = to.getOutputStream()) {
      to.setTcpNoDelay(true);
      for (int length = 0; length >= 0 && !isLost(buffer, length); hold(link)) {
        out.write(buffer, 0, length);
        length = in.read(buffer);
      }
    } catch (IOException | InterruptedException broken) {
      // Both sockets are closed, which is how each end learns of it.
    }
  }

  private boolean isLost(byte[] piece, int length) {
    return loses.isPresent() && loses.get().test(new String(piece, 0, length, ISO_8859_1));
  }

  private void hold(List<InetAddress> link) throws InterruptedException {
    while (cuts.contains(link)) {
      Thread.sleep(HOLD_CHECK_MS);
    }
  }
}
