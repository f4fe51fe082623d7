package nearjoin.server.api.http;

import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.eclipse.jetty.io.IdleTimeout;

/**
 * Bounds the requests that are open at once. Downloads and other calls each have slots of their
 * own, and writes a {@link WriteBudget}, so that no reader, however slow, keeps an office from
 * saving its records. Downloads also share a quarter of the heap.
 */
public final class RequestSlots {
  static final int OF_EACH_KIND = 64;

  public enum Kind {
    DOWNLOADS,
    CALLS
  }

  /** Each with the heap that it takes. */
  private final Map<Kind, Map<ClientConnections.Client, Long>> holders = new EnumMap<>(Kind.class);

  private final long heapForDownloads = Runtime.getRuntime().maxMemory() / 4;
  private final WriteBudget writes = WriteBudget.withinHeap();
  private final Duration stalled;
  private final Duration heldHeap;

  /** A download gives way for its slot after {@code stalled}, and for its heap after the other. */
  RequestSlots(Duration stalled, Duration heldHeap) {
    this.stalled = stalled;
    this.heldHeap = heldHeap;
  }

  /**
   * Gives up the slot that the client holds, if any. Throws {@code NOT_READY} if none is free, or
   * if others leave too little heap. One that needs more than there is for all runs alone.
   */
  synchronized void take(Kind kind, ClientConnections.Client client, long heapBytes) {
    release(client);
    Map<ClientConnections.Client, Long> taken = holders.computeIfAbsent(kind, _ -> new HashMap<>());
    long wanted = Math.min(heapBytes, heapForDownloads);
    while (wanted + taken.values().stream().mapToLong(it -> it).sum() > heapForDownloads) {
      if (!evictStalled(taken, 1, heldHeap)) {
        throw busy("large downloads");
      }
    }
    if (taken.size() == OF_EACH_KIND
        && !(kind == Kind.DOWNLOADS && evictStalled(taken, 0, stalled))) {
      throw busy(OF_EACH_KIND + " " + kind.name().toLowerCase(Locale.ROOT));
    }
    taken.put(client, wanted);
  }

  /** Like {@link #take}. The size of the body is negative if it is unknown. */
  synchronized void takeForWrite(ClientConnections.Client client, long bodyBytes) {
    release(client);
    writes.take(client, bodyBytes);
  }

  synchronized void release(ClientConnections.Client client) {
    writes.release(client);
    holders.values().forEach(taken -> taken.remove(client));
  }

  /** Returns whether the client had stood still for long enough to give way to another. */
  boolean closeIfStalled(ClientConnections.Client client) {
    return closeIfIdle(client, stalled);
  }

  private static boolean closeIfIdle(ClientConnections.Client client, Duration least) {
    if (client.getIdleFor() < least.toMillis()) {
      return false;
    }
    client.close();
    return true;
  }

  public static NearjoinException busy(String limit) {
    return new NearjoinException(
        ErrorCode.NOT_READY, "This node is serving its limit of " + limit + ". Try again.");
  }

  /** Only a reader that does not read stalls. One that this node keeps waiting is not at fault. */
  private boolean evictStalled(
      Map<ClientConnections.Client, Long> taken, long leastHeapBytes, Duration least) {
    ClientConnections.Client slowest =
        taken.keySet().stream()
            .filter(
                it ->
                    it.getWriteFlusher().isPending()
                        && taken.getOrDefault(it, 0L) >= leastHeapBytes)
            .max(Comparator.comparingLong(IdleTimeout::getIdleFor))
            .orElse(null);
    return slowest != null && closeIfIdle(slowest, least) && taken.remove(slowest) != null;
  }
}
