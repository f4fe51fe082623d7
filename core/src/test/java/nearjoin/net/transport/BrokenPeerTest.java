package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import nearjoin.net.pki.TlsContexts;
import nearjoin.net.transport.Frame.Kind;
import nearjoin.net.transport.TlsNodes.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A peer with a good certificate sends well-formed frames that make no sense together. */
@Timeout(120)
class BrokenPeerTest {
  private static final Route ECHO = new Route(1, "echo");
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Test
  void itLosesItsConnectionAndTheMemoryItHeldWhileOthersAreServed(@TempDir Path folder)
      throws Exception {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      Node node = nodes.start(nodes.identity("node", PATIENCE), null, 100_000);
      node.transport().serve(ECHO, (_, request) -> request);
      TransportContext context =
          TransportContext.of(
              new Shaper(null, null),
              new Peers(),
              new Traffic(),
              1,
              new IsolationGuard(() -> {}, () -> {}));
      Handshake broken =
          new Handshake(
              TlsContexts.mutual(nodes.identity("broken", PATIENCE), nodes.authority.nodesRoot()),
              context,
              InetAddress.getLoopbackAddress());
      Random random = new Random(1);
      for (int trial = 0; trial < 40; trial++) {
        babbleUntilCutOff(
            broken.dial("node", nodes.peers.address("node").orElseThrow(), PATIENCE), random);
      }

      byte[] large = new byte[1_000_000];
      assertThat(nodes.start("sound").transport().call("node", ECHO, large, PATIENCE))
          .isEqualTo(large);
    }
  }

  private static void babbleUntilCutOff(Channel channel, Random random) {
    Random own = new Random(random.nextLong());
    List<Kind> kinds = List.of(Kind.values());
    int[] sizes = {0, 5, Frame.CHUNK_BYTES, 100_000};
    try {
      while (true) {
        int size = sizes[own.nextInt(sizes.length)];
        int length = own.nextInt(10) == 0 ? own.nextInt(100) : size % 100_000;
        Kind kind = kinds.get(own.nextInt(kinds.size()));
        channel.write(
            new Frame(kind, 2L * own.nextInt(4), own.nextInt(3), size, new byte[length]), "babble");
      }
    } catch (IOException cutOff) {
      channel.close();
    }
  }
}
