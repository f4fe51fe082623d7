package nearjoin.net.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.pki.Certificates;
import nearjoin.net.transport.TlsNodes.Node;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which connection a call takes, and what a new one costs. */
@Timeout(120)
class ReconnectionTest {
  private static final Route WHO = new Route(1, "who");
  private static final Route ANYONE = Route.toAnyProcess(2, "anyone");
  private static final Duration PATIENT = Duration.ofSeconds(60);

  private TlsNodes nodes;
  private Node north;
  private Node south;

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes = new TlsNodes(folder);
    north = answering(nodes.start("north"), "north");
    south = answering(nodes.start("south"), "real");
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void callsGoToTheOfficesAddressWhoeverHasConnectedInItsName() throws InterruptedException {
    Address real = nodes.peers.address("south").orElseThrow();
    Node clone = answering(nodes.start(south.identity(), null, 1 << 20), "clone");
    Address elsewhere = nodes.peers.address("south").orElseThrow();
    nodes.peers.put("south", real);
    ask(clone, "north", WHO, PATIENT);
    assertThat(ask(north, "south", ANYONE, PATIENT)).isEqualTo("clone");
    assertThat(ask(north, "south", WHO, PATIENT)).isEqualTo("real");
    ask(clone, "north", WHO, PATIENT);
    assertThat(ask(north, "south", WHO, PATIENT)).isEqualTo("real");

    nodes.peers.put("south", elsewhere);
    assertThat(ask(north, "south", WHO, PATIENT)).isEqualTo("clone");
  }

  @Test
  void aSilentConnectionGivesWayToANewOneBeforePatienceEnds()
      throws IOException, InterruptedException {
    try (Relay relay = new Relay(south.transport().port())) {
      nodes.peers.put("south", relay.address());
      ask(north, "south", WHO, PATIENT);
      long firstHandshake = handshake().sent();
      relay.forgetConnections();
      assertFails(
          ErrorCode.UNREACHABLE,
          "has another now",
          () -> ask(north, "south", WHO, Duration.ofSeconds(6)));
      long bothHandshakes = handshake().sent();
      assertThat(bothHandshakes).isGreaterThan(firstHandshake);
      assertThat(ask(north, "south", WHO, PATIENT)).isEqualTo("real");
      assertThat(handshake().sent()).isEqualTo(bothHandshakes);
    }
  }

  @Test
  void aSecondHandshakeCostsHalfAndStillHeedsARevocation() throws InterruptedException {
    ask(north, "south", WHO, PATIENT);
    long full = handshakeBytes();
    north.transport().connections().forEach(connection -> connection.close("the night is over"));
    ask(north, "south", WHO, PATIENT);
    assertThat(handshakeBytes() - full).isLessThan(full / 2);

    nodes.peers.revoke(List.of(Certificates.serial(north.identity().certificate())));
    assertFails(ErrorCode.UNREACHABLE, "south", () -> ask(north, "south", WHO, PATIENT));
  }

  private long handshakeBytes() {
    return handshake().sent() + handshake().received();
  }

  private Traffic.Bytes handshake() {
    return north.traffic().byPhase().get(Traffic.HANDSHAKE);
  }

  private static Node answering(Node node, String name) {
    List.of(WHO, ANYONE)
        .forEach(route -> node.transport().serve(route, (_, _) -> name.getBytes(UTF_8)));
    return node;
  }

  private static String ask(Node from, String to, Route route, Duration patience)
      throws InterruptedException {
    return new String(from.transport().call(to, route, new byte[0], patience), UTF_8);
  }
}
