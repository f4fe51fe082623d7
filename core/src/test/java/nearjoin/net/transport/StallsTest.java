package nearjoin.net.transport;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import nearjoin.common.error.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StallsTest {
  private static final Route LARGE = new Route(1, "large");
  private static final Route SMALL = new Route(2, "small");
  private static final Duration PATIENT = Duration.ofSeconds(60);

  private final Stalls stalls = new Stalls();

  @Test
  @Timeout(180)
  void aPathThatDropsLargePacketsIsNoticedUntilItIsMended(@TempDir Path folder) throws Exception {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      Transport hub = nodes.transportOf("hub");
      TlsTransport office = nodes.start("a").transport();
      office.serve(LARGE, (_, _) -> new byte[10_000]);
      office.serve(SMALL, (_, _) -> new byte[1]);
      try (Relay relay = new Relay(office.port())) {
        nodes.peers.put("a", relay.address());
        relay.dropLargerThan(4_000);

        while (hub.stalledPeers().isEmpty()) {
          assertThat(hub.call("a", SMALL, new byte[0], PATIENT)).hasSize(1);
          assertFails(
              ErrorCode.UNREACHABLE,
              "a is unreachable",
              () -> hub.call("a", LARGE, new byte[0], Duration.ofSeconds(4)));
        }

        assertThat(hub.call("a", SMALL, new byte[0], PATIENT)).hasSize(1);
        assertThat(hub.stalledPeers()).containsExactly("a");
        relay.dropLargerThan(Integer.MAX_VALUE);
        assertThat(hub.call("a", LARGE, new byte[0], PATIENT)).hasSize(10_000);
        assertThat(hub.stalledPeers()).isEmpty();
      }
    }
  }

  @Test
  void aFirewallThatForgetsIdleConnectionsIsNoSuchPath() {
    for (long connection = 0; connection < 10; connection++) {
      stalls.noteAnswer("a", LARGE);
      for (int call = 0; call < 5; call++) {
        stalls.noteStall("a", LARGE, connection, 0);
      }
      assertThat(stalls.peers(0)).isEmpty();
    }
  }

  @Test
  void oldStallsAreForgotten() {
    long later = Duration.ofHours(1).toNanos();
    LongStream.range(0, 3).forEach(it -> stalls.noteStall("a", LARGE, it, 0));
    assertThat(stalls.peers(0)).containsExactly("a");
    assertThat(stalls.peers(later)).isEmpty();

    stalls.noteStall("a", LARGE, 3, later);
    assertThat(stalls.peers(later)).isEmpty();
  }
}
