package nearjoin.net.transport;

import java.time.Duration;

/** Passes everything on. A test overrides just what it watches or changes. */
public interface ForwardingTransport extends Transport {
  Transport inner();

  @Override
  default String self() {
    return inner().self();
  }

  @Override
  default byte[] call(String peer, Route route, byte[] request, Duration patience)
      throws InterruptedException {
    return inner().call(peer, route, request, patience);
  }

  @Override
  default void serve(Route route, Handler handler) {
    inner().serve(route, handler);
  }
}
