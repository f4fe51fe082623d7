package nearjoin.net.transport;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Opens TCP connections, soon after a path is back.
 *
 * <p>TCP doubles the pause between its tries, so one attempt may notice a healed partition half a
 * minute late. Short attempts are therefore made beside it. The first stays, since a short one
 * would never get through a deep queue. The longer a peer has been silent, the rarer they are.
 *
 * <p>Each attempt goes to all addresses of a name, one soon after the other.
 */
final class Dialler {
  private static final Duration SHORTEST_GAP = Duration.ofSeconds(2);
  private static final int SILENCE_TO_GAP = 20;

  /** Just under the second after which TCP would repeat itself. */
  private static final int SHORT_ATTEMPT_MS = 950;

  /** Of each address over the next, as in RFC 8305. */
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private final InetAddress ownAddress;
  private final Runnable onReply;
  private final Map<Address, Long> silentSinceNanos = new ConcurrentHashMap<>();

  /** {@code onReply} hears of each connection that is taken or refused. */
  Dialler(InetAddress ownAddress, Runnable onReply) {
    this.onReply = onReply;
    this.ownAddress = ownAddress;
  }

  MeteredSocket connect(Address address, Duration patience)
      throws IOException, InterruptedException {
    List<InetSocketAddress> targets = PreferredAddresses.resolveAll(address.host(), address.port());
    long since = silentSinceNanos.computeIfAbsent(address, _ -> System.nanoTime());
    int patienceMs = Math.clamp(patience.toMillis(), 1, Integer.MAX_VALUE);
    CompletableFuture<MeteredSocket> first = new CompletableFuture<>();
    ExecutorService attempts = Executors.newVirtualThreadPerTaskExecutor();
    try {
      AtomicInteger undecided = new AtomicInteger(targets.size());
      Consumer<Exception> onFailure =
          e -> {
            if (undecided.decrementAndGet() == 0) {
              first.completeExceptionally(e);
            }
          };
      attemptEach(targets, patienceMs, first, onFailure, attempts);
      while (true) {
        try {
          long gap = Math.max(SHORTEST_GAP.toNanos(), (System.nanoTime() - since) / SILENCE_TO_GAP);
          MeteredSocket socket = first.get(gap, TimeUnit.NANOSECONDS);
          silentSinceNanos.remove(address);
          if (targets.size() > 1) {
            // Datagrams go to the first address.
            PreferredAddresses.prefer(address.host(), socket.getInetAddress());
          }
          return socket;
        } catch (TimeoutException _) {
          attemptEach(targets, SHORT_ATTEMPT_MS, first, _ -> {}, attempts);
        }
      }
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof SocketTimeoutException)) {
        silentSinceNanos.remove(address);
      }
      throw new IOException(String.valueOf(e.getCause()).replaceFirst("^[\\w.]+: ", ""), e);
    } catch (InterruptedException e) {
      if (!first.cancel(false) && !first.isCompletedExceptionally()) {
        first.resultNow().abort();
      }
      throw e;
    } finally {
      attempts.shutdownNow();
    }
  }

  private void attemptEach(
      List<InetSocketAddress> targets,
      int timeoutMs,
      CompletableFuture<MeteredSocket> first,
      Consumer<Exception> onFailure,
      ExecutorService threads) {
    for (int at = 0; at < targets.size(); at++) {
      InetSocketAddress target = targets.get(at);
      Duration delay = HEAD_START.multipliedBy(at);
      threads.execute(
          () -> {
            try {
              Thread.sleep(delay);
              attempt(target, timeoutMs, first, onFailure);
            } catch (InterruptedException _) {
              // Another has won.
            }
          });
    }
  }

  private void attempt(
      InetSocketAddress target,
      int timeoutMs,
      CompletableFuture<MeteredSocket> first,
      Consumer<Exception> onFailure) {
    MeteredSocket socket = new MeteredSocket();
    try {
      bindSource(socket);
      // The hello then carries the last ack of TCP's own handshake.
      socket.delayAcks();
      socket.connect(target, timeoutMs);
      onReply.run();
      if (first.complete(socket)) {
        return;
      }
    } catch (IOException | RuntimeException e) {
      if (e instanceof ConnectException) {
        onReply.run();
      }
      onFailure.accept(e);
    }
    socket.abort();
  }

  /**
   * A node that listens on one address dials from it, as firewalls expect. 127.0.0.1 is the source
   * anyway, and binding to it would make a large local cluster run out of ports.
   */
  private void bindSource(MeteredSocket socket) throws IOException {
    if (!ownAddress.isAnyLocalAddress() && !ownAddress.equals(InetAddress.getLoopbackAddress())) {
      socket.bind(new InetSocketAddress(ownAddress, 0));
    }
  }
}
