package nearjoin.server.api;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.eclipse.jetty.io.IdleTimeout;

/**
 * Bounds the requests that are open at once. Writes, downloads and other calls each have slots of
 * their own, so that no reader, however slow, keeps an office from saving its records.
 */
final class RequestSlots {
  static final int OF_EACH_KIND = 64;

  enum Kind {
    WRITES,
    DOWNLOADS,
    CALLS
  }

  private final Map<Kind, Set<ClientConnections.Client>> holders = new EnumMap<>(Kind.class);

  private final Duration stalled;

  /** A download that has stood still for {@code stalled} gives way to a new one. */
  RequestSlots(Duration stalled) {
    this.stalled = stalled;
  }

  /** Gives up the slot that the client holds, if any. Throws {@code NOT_READY} if none is free. */
  synchronized void take(Kind kind, ClientConnections.Client client) {
    release(client);
    Set<ClientConnections.Client> taken = holders.computeIfAbsent(kind, _ -> new HashSet<>());
    if (taken.size() == OF_EACH_KIND && !(kind == Kind.DOWNLOADS && evictStalled(taken))) {
      throw busy(OF_EACH_KIND + " " + kind.name().toLowerCase(Locale.ROOT));
    }
    taken.add(client);
  }

  synchronized void release(ClientConnections.Client client) {
    holders.values().forEach(taken -> taken.remove(client));
  }

  /** Returns whether the client had stood still for long enough to give way to another. */
  boolean closeIfStalled(ClientConnections.Client client) {
    if (client.getIdleFor() < stalled.toMillis()) {
      return false;
    }
    client.close();
    return true;
  }

  static NearjoinException busy(String limit) {
    return new NearjoinException(
        ErrorCode.NOT_READY, "This node is serving its limit of " + limit + ". Try again.");
  }

  private boolean evictStalled(Set<ClientConnections.Client> taken) {
    ClientConnections.Client slowest =
        Collections.max(taken, Comparator.comparingLong(IdleTimeout::getIdleFor));
    return closeIfStalled(slowest) && taken.remove(slowest);
  }
}
