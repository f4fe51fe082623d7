package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AcceptorTest {
  private static final Route ECHO = new Route(1, "echo");

  /** Less than a stranger may hold a place, so waiting for one to go does not pass. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  @Test
  void silentAndStallingStrangersKeepNoPeerWaiting(@TempDir Path folder) throws Exception {
    assumeTrue(GuardedListener.PLACES > 1000, "this process may open too few files");
    try (TlsNodes nodes = new TlsNodes(folder);
        Strangers strangers = new Strangers()) {
      TlsTransport north = nodes.start("north").transport();
      TlsTransport south = nodes.start("south").transport();
      north.serve(ECHO, (_, request) -> request);
      for (int i = 0; i < 3 * Acceptor.HANDSHAKES_IN_A_LANE; i++) {
        strangers.stalling(Strangers.elsewhere(), north.port());
      }
      for (int i = 0; i < GuardedListener.PLACES + 100; i++) {
        strangers.silent(InetAddress.getLoopbackAddress(), north.port());
      }

      assertThat(south.call("north", ECHO, new byte[] {7}, PATIENCE)).containsExactly(7);
    }
  }
}
