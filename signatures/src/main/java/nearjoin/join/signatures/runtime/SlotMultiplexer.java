package nearjoin.join.signatures.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.Bundle;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.Arrivals;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;

/**
 * Gives each slot a transport of its own, so that the protocol runs once for each rule over the
 * same connections. A slot is a rule's number on every node.
 *
 * <p>Slot 0 alone uses the routes as they are. All else goes as a {@link Bundle}, on the route
 * whose id is 128 higher.
 */
public final class SlotMultiplexer implements AutoCloseable {
  private static final int BUNDLE_ROUTES = 128;

  /** The caller asks again for what a bundle's answer leaves out. */
  private static final int ENOUGH_ANSWER_BYTES = 1 << 20;

  private final SignatureContext node;
  private final Bundler bundler;
  private final Map<Route, Map<Integer, Transport.Handler>> handlers = new ConcurrentHashMap<>();

  private final ReadWriteLock answering = new ReentrantReadWriteLock();
  private volatile boolean closed;

  public SlotMultiplexer(SignatureContext node) {
    this.node = node;
    bundler = new Bundler(node, this::send);
  }

  /** Runs {@code onRequest} before each of the slot's handlers. */
  public Transport slot(int slot, Runnable onRequest) {
    return new Transport() {
      @Override
      public String self() {
        return node.transport().self();
      }

      @Override
      public byte[] call(String peer, Route route, byte[] request, Duration patience)
          throws InterruptedException {
        node.rules().noteLive(slot);
        return bundler.call(
            new Bundler.Destination(peer, route, patience), new Bundle.Item(slot, request));
      }

      @Override
      public Map<String, Arrivals.Total> arrivals() {
        return node.transport().arrivals();
      }

      @Override
      public void serve(Route route, Handler handler) {
        // A poll writes nothing, and is held for minutes.
        Handler guarded = route.equals(SignatureRoutes.POLL) ? handler : untilClosed(handler);
        Handler noted =
            (caller, request) -> {
              onRequest.run();
              return guarded.answer(caller, request);
            };
        handlers.computeIfAbsent(route, SlotMultiplexer.this::serveBundles).put(slot, noted);
        if (slot == 0) {
          node.transport().serve(route, noted);
        }
      }
    };
  }

  /**
   * Refuses further requests, and waits for those under way, which may be writing working files.
   */
  @Override
  public void close() {
    closed = true;
    try {
      if (answering.writeLock().tryLock(node.timing().patience().toNanos(), TimeUnit.NANOSECONDS)) {
        answering.writeLock().unlock();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Transport.Handler untilClosed(Transport.Handler handler) {
    return (caller, request) -> {
      if (answering.readLock().tryLock()) {
        try {
          if (!closed) {
            return handler.answer(caller, request);
          }
        } finally {
          answering.readLock().unlock();
        }
      }
      throw new NearjoinException(ErrorCode.NOT_READY, "The node is stopping.");
    };
  }

  /** The answers to the first items. A lone item always gets one. */
  private List<byte[]> send(Bundler.Destination to, List<Bundle.Item> items)
      throws InterruptedException {
    if (items.size() == 1 && items.getFirst().slot() == 0) {
      return List.of(
          node.transport().call(to.peer(), to.route(), items.getFirst().message(), to.patience()));
    }
    List<Bundle.Item> answers =
        Bundle.decode(
                node.transport()
                    .call(
                        to.peer(),
                        forBundles(to.route()),
                        new Bundle(items).encode(),
                        to.patience()))
            .items();
    if (answers.size() > items.size() || (answers.isEmpty() && items.size() == 1)) {
      throw ByteReader.malformed(answers.size() + " answers to " + items.size() + " requests");
    }
    return answers.stream().map(Bundle.Item::message).toList();
  }

  private Map<Integer, Transport.Handler> serveBundles(Route route) {
    Map<Integer, Transport.Handler> bySlot = new ConcurrentHashMap<>();
    node.transport()
        .serve(
            forBundles(route),
            (caller, request) -> answer(bySlot, caller, Bundle.decode(request)).encode());
    return bySlot;
  }

  private static Bundle answer(Map<Integer, Transport.Handler> bySlot, String caller, Bundle asked)
      throws Exception {
    List<Bundle.Item> answers = new ArrayList<>();
    long bytes = 0;
    for (Bundle.Item item : asked.items()) {
      Transport.Handler handler = bySlot.get(item.slot());
      if (handler == null) {
        throw new NearjoinException(ErrorCode.NOT_READY, "The node is still starting.");
      }
      try {
        answers.add(new Bundle.Item(item.slot(), handler.answer(caller, item.message())));
      } catch (NearjoinException refusal) {
        // An error answers a whole message, so it is given only where one slot alone has asked.
        if (asked.items().size() == 1) {
          throw refusal;
        }
        break;
      }
      bytes += answers.getLast().message().length;
      if (bytes >= ENOUGH_ANSWER_BYTES) {
        break;
      }
    }
    return new Bundle(answers);
  }

  private static Route forBundles(Route route) {
    return new Route(route.id() + BUNDLE_ROUTES, route.phase(), route.anyProcess());
  }
}
