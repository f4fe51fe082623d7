package nearjoin.join.signatures.runtime;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.tokens.Rule;

/**
 * Gives each slot a transport of its own, so that the protocol runs once for each rule over the
 * same connections. A slot is a rule's number on every node.
 *
 * <p>Slot 0 uses the routes as they are. The others add 128 to the route's id, and put their number
 * before the request.
 */
public final class SlotMultiplexer {
  private static final int LATER_SLOTS = 128;

  private final Transport transport;
  private final Map<Route, Map<Integer, Transport.Handler>> handlers = new ConcurrentHashMap<>();

  public SlotMultiplexer(Transport transport) {
    this.transport = transport;
  }

  /** Runs {@code onRequest} before each of the slot's handlers. */
  public Transport slot(int slot, Runnable onRequest) {
    return new Transport() {
      @Override
      public String self() {
        return transport.self();
      }

      @Override
      public byte[] call(String peer, Route route, byte[] request, Duration patience)
          throws InterruptedException {
        return slot == 0
            ? transport.call(peer, route, request, patience)
            : transport.call(
                peer,
                later(route),
                new ByteWriter().oneByte(slot).raw(request).toBytes(),
                patience);
      }

      @Override
      public void serve(Route route, Handler handler) {
        Handler noted =
            (caller, request) -> {
              onRequest.run();
              return handler.answer(caller, request);
            };
        if (slot == 0) {
          transport.serve(route, noted);
        } else {
          handlers.computeIfAbsent(route, SlotMultiplexer.this::serveLater).put(slot, noted);
        }
      }
    };
  }

  private Map<Integer, Transport.Handler> serveLater(Route route) {
    Map<Integer, Transport.Handler> bySlot = new ConcurrentHashMap<>();
    transport.serve(
        later(route),
        (caller, request) -> {
          ByteReader in = new ByteReader(request);
          Transport.Handler handler = bySlot.get(in.below(Rule.MOST));
          if (handler == null) {
            throw new NearjoinException(ErrorCode.NOT_READY, "The node is still starting.");
          }
          return handler.answer(caller, in.raw(in.remaining()));
        });
    return bySlot;
  }

  private static Route later(Route route) {
    return new Route(route.id() + LATER_SLOTS, route.phase(), route.anyProcess());
  }
}
