package nearjoin.server.node.context;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Arrivals;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;

/**
 * A view of the transport whose routes screen their callers, and can be withdrawn and served anew.
 */
public final class AuthorizingTransport implements Transport {
  private final Transport transport;
  private final Screen screen;
  private final Set<Route> registered = ConcurrentHashMap.newKeySet();
  private final Map<Route, Handler> handlers = new ConcurrentHashMap<>();

  /** Throws for a caller that may not ask. */
  public interface Screen {
    void admit(String caller) throws InterruptedException;
  }

  public AuthorizingTransport(Transport transport, Screen screen) {
    this.transport = transport;
    this.screen = screen;
  }

  @Override
  public String self() {
    return transport.self();
  }

  @Override
  public byte[] call(String peer, Route route, byte[] request, Duration patience)
      throws InterruptedException {
    return transport.call(peer, route, request, patience);
  }

  @Override
  public Map<String, Arrivals.Total> arrivals() {
    return transport.arrivals();
  }

  @Override
  public void serve(Route route, Handler handler) {
    handlers.put(route, handler);
    if (registered.add(route)) {
      transport.serve(route, (caller, request) -> answer(route, caller, request));
    }
  }

  public void withdrawAll() {
    handlers.clear();
  }

  private byte[] answer(Route route, String caller, byte[] request) throws Exception {
    Handler handler = handlers.get(route);
    if (handler == null) {
      throw new NearjoinException(ErrorCode.NOT_READY, self() + " is not serving as a voter.");
    }
    screen.admit(caller);
    return handler.answer(caller, request);
  }
}
