package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only lower bounds are timed closely, since a busy machine cannot break those. */
class SiteLinkTest {
  private static final Route ROUTE = new Route(1, "test");
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path folder;

  @Test
  void theCapDoesNotCoverASitesOwnNetwork() throws Exception {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      List<Transport> hubs = site(nodes, "64kbit");
      hubs.getLast().serve(ROUTE, (_, request) -> request);

      // Under the cap this would take over four minutes.
      Replies<byte[]> echo =
          Parallel.askEachUntilQuiet(
              List.of("hub-1"),
              PATIENCE,
              hub -> hubs.getFirst().call(hub, ROUTE, new byte[1 << 20], PATIENCE));

      assertThat(echo.answers().get("hub-1")).hasSize(1 << 20);
    }
  }

  @Test
  void aSitesNodesShareOneCap() throws Exception {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      nodes.start("office").transport().serve(ROUTE, (_, _) -> new byte[2_000_000]);
      List<Transport> hubs = site(nodes, "8mbit");
      long start = System.nanoTime();

      Replies<byte[]> fetched =
          Parallel.askEach(
              List.of("0", "1"),
              at -> hubs.get(Integer.parseInt(at)).call("office", ROUTE, new byte[0], PATIENCE));

      assertThat(fetched.answers()).hasSize(2);
      // With a cap each, it would take 2.1 s.
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(3));
    }
  }

  private static List<Transport> site(TlsNodes nodes, String cap) {
    List<Peers> known = List.of(new Peers(), new Peers());
    List<Transport> hubs = new ArrayList<>();
    for (int at = 0; at < known.size(); at++) {
      String name = "hub-" + at;
      Peers own = known.get(at);
      Peers other = known.get(1 - at);
      TlsTransport hub = nodes.startCapped(name, Rate.parse(cap), own);
      other.put(name, new Address("127.0.0.1", hub.port()));
      other.setNeighbours(Set.of(name));
      nodes.peers.address("office").ifPresent(address -> own.put("office", address));
      hubs.add(hub);
    }
    return hubs;
  }
}
