package nearjoin.net.transport;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.NearjoinException;

/**
 * Holds all the nodes of a site to one rate, in one direction. Each tells its neighbours how much
 * of the link's time it has used, and they take that from their own {@link Pacer}s. So a node that
 * works alone has the whole link. A report is the time in nanoseconds, as one number.
 */
final class SiteLink {
  private static final Route OUTBOUND = new Route(82, Traffic.UPKEEP);
  private static final Route INBOUND = new Route(83, Traffic.UPKEEP);

  /**
   * Less would cost more reports, and more would hold the neighbours' small frames up for longer.
   */
  private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** What a neighbour was not told of in time is past, and no longer takes the link from it. */
  private static final Duration LONGEST_REPORT = Duration.ofSeconds(1);

  private final Transport transport;
  private final Peers peers;
  private final Route route;
  private final Map<String, Long> untold = new HashMap<>();
  private final Set<String> beingTold = new HashSet<>();

  private SiteLink(Transport transport, Peers peers, Route route) {
    this.transport = transport;
    this.peers = peers;
    this.route = route;
  }

  static void share(Transport transport, Shaper shaper, Peers peers) {
    new SiteLink(transport, peers, OUTBOUND).share(shaper.outbound());
    new SiteLink(transport, peers, INBOUND).share(shaper.inbound());
  }

  private void share(Pacer pacer) {
    pacer.onBooking(nanos -> peers.neighbours().forEach(neighbour -> note(neighbour, nanos)));
    transport.serve(
        route,
        (caller, report) -> {
          if (pacer.isLimited() && peers.isNeighbour(caller)) {
            pacer.take(Math.clamp(new ByteReader(report).number(), 0, LONGEST_REPORT.toNanos()));
          }
          return new byte[0];
        });
  }

  private synchronized void note(String neighbour, long nanos) {
    long due = untold.merge(neighbour, nanos, Long::sum);
    if (due >= REPORT_NANOS && beingTold.add(neighbour)) {
      untold.remove(neighbour);
      Thread.startVirtualThread(() -> tell(neighbour, due));
    }
  }

  private void tell(String neighbour, long nanos) {
    try {
      transport.call(neighbour, route, new ByteWriter().number(nanos).toBytes(), LONGEST_REPORT);
    } catch (NearjoinException | InterruptedException _) {
      // A neighbour that is down does not use the link.
    } finally {
      noteTold(neighbour);
    }
  }

  private synchronized void noteTold(String neighbour) {
    beingTold.remove(neighbour);
  }
}
