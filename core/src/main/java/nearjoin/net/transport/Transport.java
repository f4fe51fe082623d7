package nearjoin.net.transport;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Requests and answers between nodes, each named by its office. Safe for many threads. */
public interface Transport {
  int MAX_MESSAGE_BYTES = 64 << 20;

  String self();

  /**
   * Sends one request and blocks for its answer. It never retries. A call to {@link #self} moves no
   * bytes.
   *
   * @param patience how long the peer may stay silent. A slow transfer is not silence, and nor is a
   *     slow handler in a live process: to bound the whole call, interrupt it
   * @throws nearjoin.common.error.NearjoinException {@code UNREACHABLE}, or the code and message
   *     that the handler threw
   */
  byte[] call(String peer, Route route, byte[] request, Duration patience)
      throws InterruptedException;

  /** Each request runs on a virtual thread of its own, so a handler may block. */
  void serve(Route route, Handler handler);

  /** Empty where there is no real network. */
  default Optional<Datagrams> datagrams() {
    return Optional.empty();
  }

  /** What each peer has sent in large messages since this node started. */
  default Map<String, Arrivals.Total> arrivals() {
    return Map.of();
  }

  /** The peers to which calls keep stalling, although a new connection gets through at once. */
  default Set<String> stalledPeers() {
    return Set.of();
  }

  /** Answers the requests of one route. */
  interface Handler {
    /** The caller is the office that the peer's certificate names. */
    byte[] answer(String caller, byte[] request) throws Exception;
  }
}
