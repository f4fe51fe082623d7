package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.join.signatures.messages.CopyOrders;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.runtime.Mailbox;
import nearjoin.join.signatures.runtime.PeerCalls;
import nearjoin.join.signatures.runtime.SignatureContext;

/**
 * Gives each hub its {@link CopyOrders} again and again, and so knows what it holds, and whether it
 * is there. That tells of a lost machine long before the transport's patience would.
 */
final class HubReports implements AutoCloseable {
  private static final int BUSY_GAP_TICKS = 2;
  private static final int RESTING_GAP_TICKS = 60;

  private record Sent(CopyOrders orders, long nanos, boolean answered) {}

  private final SignatureContext node;
  private final PeerCalls calls;
  private final Map<String, Sent> sent = new HashMap<>();
  private final Map<String, CopyReport> reports = new HashMap<>();
  private final Map<String, Long> missedSinceNanos;
  private long lookedNanos = System.nanoTime();

  /**
   * @param missedSinceNanos outlasts the session, since a run may be shorter than any wait
   */
  HubReports(SignatureContext node, Mailbox mailbox, Map<String, Long> missedSinceNanos) {
    this.node = node;
    this.missedSinceNanos = missedSinceNanos;
    calls = new PeerCalls(node, mailbox);
  }

  /** Who is missed changes only here, so that one round of decisions sees one state of the hubs. */
  void look() {
    lookedNanos = System.nanoTime();
  }

  void ask(List<String> hubs, CopyOrders orders, boolean atRest) {
    missedSinceNanos.keySet().retainAll(hubs);
    reports.keySet().retainAll(hubs);
    for (String hub : hubs) {
      Sent last = sent.get(hub);
      if (last != null && isMissed(hub)) {
        missedSinceNanos.putIfAbsent(hub, last.nanos());
      }
      boolean due =
          last == null
              || !last.answered()
              || !last.orders().equals(orders)
              || isOlder(last, atRest ? RESTING_GAP_TICKS : BUSY_GAP_TICKS);
      if (due && calls.isFree(hub)) {
        ask(hub, orders);
      }
    }
  }

  /** What it last said, unless it is missed. */
  Optional<CopyReport> of(String hub) {
    return Optional.ofNullable(reports.get(hub)).filter(_ -> !isMissed(hub));
  }

  Optional<CopyReport.Cell> of(String hub, int cell) {
    return of(hub).map(it -> it.cells().get(cell));
  }

  /** Whether it has neither answered nor had the time to. */
  boolean isAwaited(String hub) {
    return !reports.containsKey(hub) && !isMissed(hub);
  }

  Duration absence(String hub) {
    Long since = missedSinceNanos.get(hub);
    return since != null && isMissed(hub)
        ? Duration.ofNanos(System.nanoTime() - since)
        : Duration.ZERO;
  }

  long highestEpoch(int cell) {
    return reports.values().stream()
        .mapToLong(it -> it.cells().get(cell).highestEpoch())
        .max()
        .orElse(0);
  }

  @Override
  public void close() {
    calls.close();
  }

  private void ask(String hub, CopyOrders orders) {
    long now = System.nanoTime();
    sent.put(hub, new Sent(orders, now, false));
    calls.start(
        hub,
        () -> CopyReport.decode(node.call(hub, SignatureRoutes.COPY_ORDERS, orders.encode())),
        report -> {
          sent.put(hub, new Sent(orders, now, true));
          reports.put(hub, report);
          missedSinceNanos.remove(hub);
        });
  }

  private boolean isMissed(String hub) {
    Sent last = sent.get(hub);
    return calls.isAway(hub) || (last != null && !last.answered() && isOlder(last, 1));
  }

  private boolean isOlder(Sent call, int ticks) {
    return lookedNanos - call.nanos() >= node.ticks(ticks).toNanos();
  }
}
