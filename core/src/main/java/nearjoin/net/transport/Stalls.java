package nearjoin.net.transport;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Notices a path that carries small packets and drops large ones. On it a call stalls its
 * connection, a new connection gets through at once, and the repeated call stalls that too. A
 * firewall that has forgotten a connection does so only once.
 */
final class Stalls {
  private static final int TIMES = 3;

  /** Well above the longest pause before a failed call is repeated. */
  private static final Duration REMEMBERED = Duration.ofMinutes(15);

  /** By route, since other calls to the peer succeed between the stalls. */
  private record Call(String peer, Route route) {}

  /** A connection counts once, however many calls it held up. */
  private record Streak(int stalls, long lastConnection, long lastNanos) {
    boolean isCurrent(long nowNanos) {
      return nowNanos - lastNanos < REMEMBERED.toNanos();
    }

    Streak then(Streak next) {
      int before = isCurrent(next.lastNanos) ? stalls : 0;
      return next.lastConnection == lastConnection
          ? this
          : new Streak(before + 1, next.lastConnection, next.lastNanos);
    }
  }

  private final Map<Call, Streak> streaks = new ConcurrentHashMap<>();

  void noteStall(String peer, Route route, long connection, long nowNanos) {
    streaks.merge(new Call(peer, route), new Streak(1, connection, nowNanos), Streak::then);
  }

  void noteAnswer(String peer, Route route) {
    streaks.remove(new Call(peer, route));
  }

  Set<String> peers(long nowNanos) {
    return streaks.entrySet().stream()
        .filter(it -> it.getValue().stalls() >= TIMES && it.getValue().isCurrent(nowNanos))
        .map(it -> it.getKey().peer())
        .collect(Collectors.toSet());
  }
}
