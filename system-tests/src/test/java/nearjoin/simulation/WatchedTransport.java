package nearjoin.simulation;

import java.time.Duration;
import java.util.Optional;
import nearjoin.net.transport.Datagrams;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.MemoryDatagrams;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;

/** Makes a step of each request as it leaves, and of each answer once the work for it is done. */
record WatchedTransport(Transport inner, Steps steps, boolean hasDatagrams)
    implements ForwardingTransport {
  /** The join's own patience is meant for real links. */
  private static final Duration MOST_PATIENCE = Duration.ofMillis(300);

  private static final int FIRST_JOIN_ROUTE = 64;

  @Override
  public byte[] call(String peer, Route route, byte[] request, Duration patience)
      throws InterruptedException {
    steps.reached(name(route, request) + " request", self(), peer);
    return inner.call(
        peer, route, request, patience.compareTo(MOST_PATIENCE) < 0 ? patience : MOST_PATIENCE);
  }

  @Override
  public void serve(Route route, Handler handler) {
    inner.serve(
        route,
        (caller, request) -> {
          byte[] answer = handler.answer(caller, request);
          steps.reached(name(route, request) + " answer", self(), caller);
          return answer;
        });
  }

  @Override
  public Optional<Datagrams> datagrams() {
    return hasDatagrams ? Optional.of(new MemoryDatagrams(this)) : Optional.empty();
  }

  /** Heartbeats and log entries share a route, so there the size tells the steps apart. */
  private static String name(Route route, byte[] request) {
    String name = "route " + route.id() + " (" + route.phase() + ")";
    return route.id() < FIRST_JOIN_ROUTE && request.length > 256
        ? name + " of " + Integer.highestOneBit(request.length) + " bytes or more"
        : name;
  }
}
