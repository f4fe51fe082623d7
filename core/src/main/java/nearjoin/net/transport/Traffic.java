package nearjoin.net.transport;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The bytes that one node has written to and read from its peers' sockets since it started, TLS
 * included, by peer and phase. To count a stretch of time, subtract an earlier reading.
 */
public final class Traffic {
  /** The phase of TLS handshakes. */
  public static final String HANDSHAKE = "handshake";

  /** The phase of liveness probes, and of frames whose call is no longer known. */
  public static final String UPKEEP = "upkeep";

  private final Map<Flow, Bytes> flows = new ConcurrentHashMap<>();

  /** What one count is kept for. */
  public record Flow(String peer, String phase) {}

  /** Bytes in the two directions. A sum over nodes takes one of them, or counts each byte twice. */
  public record Bytes(long sent, long received) {
    public static final Bytes NONE = new Bytes(0, 0);

    public Bytes plus(Bytes other) {
      return new Bytes(sent + other.sent, received + other.received);
    }
  }

  public void add(String peer, String phase, long sent, long received) {
    flows.merge(new Flow(peer, phase), new Bytes(sent, received), Bytes::plus);
  }

  public Map<Flow, Bytes> snapshot() {
    return Map.copyOf(flows);
  }

  public SortedMap<String, Bytes> byPhase() {
    SortedMap<String, Bytes> phases = new TreeMap<>();
    flows.forEach((flow, bytes) -> phases.merge(flow.phase(), bytes, Bytes::plus));
    return phases;
  }

  public Bytes total() {
    return flows.values().stream().reduce(Bytes.NONE, Bytes::plus);
  }
}
