package nearjoin.join.signatures.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.signatures.messages.Bundle;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.Route;

/**
 * Holds a small call back for a moment, so that the other rules' calls to that peer go with it. A
 * night's messages are mostly smaller than the headers of TLS and TCP/IP around them.
 */
final class Bundler {
  private static final int MOST_REQUEST_BYTES = 4 << 10;
  private static final int LINGERS_IN_A_TICK = 20;

  /** Well below the time after which a peer counts as silent. */
  private static final int LONGEST_WAIT_TICKS = 2;

  /** Not a poll, which its owner holds until it has news. */
  private static final Set<Route> BUNDLED =
      Set.of(
          SignatureRoutes.PREPARE,
          SignatureRoutes.ASSIGN,
          SignatureRoutes.BATCHES,
          SignatureRoutes.QUESTIONS,
          SignatureRoutes.CROWDS,
          SignatureRoutes.IDS,
          SignatureRoutes.MEMBERS);

  record Destination(String peer, Route route, Duration patience) {}

  /** Returns the answers to some of the first items, and always to a lone one. */
  interface Sender {
    List<byte[]> send(Destination to, List<Bundle.Item> items) throws InterruptedException;
  }

  private final SignatureContext node;
  private final Sender sender;
  private final Map<Destination, Pending> open = new HashMap<>();

  Bundler(SignatureContext node, Sender sender) {
    this.node = node;
    this.sender = sender;
  }

  byte[] call(Destination to, Bundle.Item item) throws InterruptedException {
    if (node.rules().count() > 1
        && BUNDLED.contains(to.route())
        && item.message().length <= MOST_REQUEST_BYTES) {
      Pending bundle;
      int place;
      synchronized (open) {
        bundle = open.computeIfAbsent(to, Pending::new);
        place = bundle.add(item);
      }
      List<byte[]> answers = bundle.await();
      if (place < answers.size()) {
        return answers.get(place);
      }
    }
    return sender.send(to, List.of(item)).getFirst();
  }

  /** It is sent on a thread of its own, since any of its callers may give up. */
  private final class Pending {
    private final Destination to;
    private final List<Bundle.Item> items = new ArrayList<>();
    private final CountDownLatch full = new CountDownLatch(1);
    private final FutureTask<List<byte[]>> answers = new FutureTask<>(this::lingerAndSend);
    private int waiting;

    Pending(Destination to) {
      this.to = to;
    }

    int add(Bundle.Item item) {
      items.add(item);
      if (waiting++ == 0) {
        Thread.startVirtualThread(answers);
      }
      if (items.size() >= node.rules().count()) {
        close();
      }
      return items.size() - 1;
    }

    List<byte[]> await() throws InterruptedException {
      try {
        return answers.get();
      } catch (ExecutionException e) {
        throw Parallel.explain(Objects.requireNonNull(e.getCause()));
      } finally {
        synchronized (open) {
          if (--waiting == 0) {
            close();
            answers.cancel(true);
          }
        }
      }
    }

    private List<byte[]> lingerAndSend() throws InterruptedException {
      long linger = node.ticks(1).toNanos() / LINGERS_IN_A_TICK;
      long end = System.nanoTime() + node.ticks(LONGEST_WAIT_TICKS).toNanos();
      // Another rule's questions follow the end of its join.
      boolean questions =
          to.route().equals(SignatureRoutes.QUESTIONS) || to.route().equals(SignatureRoutes.CROWDS);
      boolean joining;
      do {
        joining = questions && node.rules().isJoining();
      } while (!full.await(linger, TimeUnit.NANOSECONDS) && joining && end - System.nanoTime() > 0);
      synchronized (open) {
        close();
      }
      return sender.send(to, items);
    }

    private void close() {
      open.remove(to, this);
      full.countDown();
    }
  }
}
