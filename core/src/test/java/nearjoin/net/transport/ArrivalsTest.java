package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.net.transport.Arrivals.Total;
import nearjoin.net.transport.Arrivals.Transfer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArrivalsTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final Arrivals arrivals = new Arrivals(0);

  @Test
  void aSteadyTransferIsTimedFromItsOwnStart() {
    Transfer transfer = arrivals.begin("a", 100 * SECOND);
    IntStream.rangeClosed(1, 5).forEach(it -> transfer.noteChunk(16_000, (100 + 8 * it) * SECOND));

    assertThat(arrivals.totals().get("a")).isEqualTo(new Total(80_000, Duration.ofSeconds(40)));
    assertThat(arrivals.totals().get("a").bitsPerSecond()).isEqualTo(16_000);
  }

  @Test
  void aPauseAtAnyPointIsNotASlowLink() {
    for (int paused = 0; paused < 5; paused++) {
      long now = paused * 100L * SECOND;
      Transfer transfer = arrivals.begin("a", now);
      for (int chunk = 0; chunk < 5; chunk++) {
        now += chunk == paused ? 60 * SECOND : SECOND / 100;
        transfer.noteChunk(16_000, now);
      }
    }

    assertThat(arrivals.totals().get("a").time()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aCrowdOnThisNodesOwnLinkHasThatLinksRate() {
    List<Transfer> crowd =
        IntStream.range(0, 500).mapToObj(it -> arrivals.begin("o" + it, 0)).toList();
    IntStream.range(0, 5_000)
        .forEach(it -> crowd.get(it % 500).noteChunk(12_500, (it + 1) * SECOND / 100));

    assertThat(arrivals.totals().values())
        .hasSize(500)
        .allMatch(it -> it.bitsPerSecond() == 10_000_000);
  }

  @Test
  void aRealTransportTimesItsPeersLink(@TempDir Path folder) throws InterruptedException {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      Route route = new Route(1, "large");
      Transport hub = nodes.transportOf("hub");
      nodes.start("a", Link.parse("1mbit")).transport().serve(route, (_, _) -> new byte[250_000]);

      assertThat(hub.call("a", route, new byte[0], Duration.ofSeconds(60))).hasSize(250_000);

      assertThat(hub.arrivals().get("a").bytes()).isEqualTo(250_000);
      assertThat(hub.arrivals().get("a").time()).isPositive();
    }
  }
}
