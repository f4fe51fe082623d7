package nearjoin.net.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;

/**
 * A port that anyone can reach. A connection waits in a {@link PerSourceLimiter} until its first
 * byte, so those that never speak take nothing from those that do.
 */
public final class GuardedListener implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(GuardedListener.class.getName());
  private static final int BACKLOG = 4096;
  private static final int MOST_IN_PASSING = 64;
  private static final int HEAP_BYTES_FOR_A_PLACE = 48 << 10;

  /** The size of a room in which connections only wait. Strangers get only a share of anything. */
  public static final int PLACES =
      Math.clamp(
          Math.min(maxOpenFiles() / 8, Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_A_PLACE),
          1,
          4096);

  private final ServerSocket listener;
  private final PerSourceLimiter silent;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Takes over a connection that has spoken. If it throws, the socket is closed for it. */
  public interface Host {
    void receive(Socket socket, byte firstByte) throws IOException, InterruptedException;
  }

  public GuardedListener(ServerSocket listener, InetSocketAddress address, Duration longestSilence)
      throws IOException {
    this.listener = listener;
    this.silent = new PerSourceLimiter(PLACES, longestSilence);
    try {
      listener.bind(address, BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
  }

  public static long maxOpenFiles() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** The host must evict connections whenever it is receiving more than {@code hostPlaces}. */
  public void open(Host host, int hostPlaces) {
    // Keeps accepting from running ahead of the threads that have yet to enter a room, or to end.
    Semaphore open = new Semaphore(PLACES + hostPlaces + MOST_IN_PASSING);
    threads.execute(() -> acceptAll(host, open));
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** Interrupts the host wherever it is still receiving. The port is free when this returns. */
  @Override
  public void close() {
    closeQuietly(listener);
    threads.shutdownNow();
    threads.close();
  }

  private void acceptAll(Host host, Semaphore open) {
    try {
      while (!listener.isClosed()) {
        open.acquire();
        try {
          start(listener.accept(), host, open);
        } catch (IOException e) {
          open.release();
          // Out of file descriptors, most likely. A pause also lets a close go by unlogged.
          Thread.sleep(Duration.ofSeconds(1));
          LOG.log(Level.WARNING, "Cannot accept a connection: {0}", e);
        }
      }
    } catch (InterruptedException ignored) {
      // Closed.
    }
  }

  private void start(Socket socket, Host host, Semaphore open) {
    try {
      threads.execute(() -> serve(socket, host, open));
    } catch (RejectedExecutionException closing) {
      closeQuietly(socket);
    }
  }

  private void serve(Socket socket, Host host, Semaphore open) {
    boolean received = false;
    try {
      host.receive(socket, awaitFirstByte(socket));
      received = true;
    } catch (IOException | InterruptedException e) {
      LOG.log(Level.DEBUG, "Closed {0}: {1}", socket.getRemoteSocketAddress(), e);
    } finally {
      if (!received) {
        closeQuietly(socket);
      }
      open.release();
    }
  }

  private byte awaitFirstByte(Socket socket) throws IOException {
    silent.enter(socket.getInetAddress());
    try {
      int first = socket.getInputStream().read();
      if (first < 0) {
        throw new EOFException();
      }
      silent.moveOn();
      return (byte) first;
    } finally {
      silent.leave();
    }
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released all the same.
    }
  }
}
