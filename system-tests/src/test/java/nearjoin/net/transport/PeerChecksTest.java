package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Forgery;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.TlsContexts;
import nearjoin.net.transport.TlsNodes.Node;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node relies on the JDK's TLS to refuse, and what it must refuse itself afterwards. */
@Timeout(120)
class PeerChecksTest {
  private static final Route KNOCK = new Route(1, "knock");
  private static final Duration DAY = Duration.ofDays(1);

  private final List<String> callers = new CopyOnWriteArrayList<>();
  private TlsNodes nodes;
  private Node north;

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes = new TlsNodes(folder);
    north = listening(nodes.start("north"));
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aCallerWithoutACertificateOrWithAnOlderTlsIsRefused() throws IOException {
    Path root = nodes.authority.nodesRoot();
    SSLContext south = TlsContexts.mutual(nodes.identity("south", DAY), root);

    assertThat(isAnswered(south, "TLSv1.3")).isTrue();
    assertThat(isAnswered(south, "TLSv1.2")).isFalse();
    assertThat(isAnswered(TlsContexts.client(root), "TLSv1.3")).isFalse();
  }

  /** The office "nj" has the root's own name, which makes its certificate look self-issued. */
  @Test
  void anOfficeCannotSignACertificateForAnother() {
    for (String forger : List.of("south", "nj")) {
      Identity forged = Forgery.signedBy(nodes.identity(forger, DAY), "west");
      Node west = listening(nodes.start(forged, null, 1 << 20));
      assertRefusedBothWays(west);
    }
    assertThat(callers).isEmpty();
  }

  @Test
  void anOpenConnectionEndsWithItsCertificate() throws Exception {
    Identity brief = nodes.identity("south", Duration.ofSeconds(5));
    Node south = listening(nodes.start(brief, null, 1 << 20));
    knock(south, north);
    Instant expiry = brief.certificate().getNotAfter().toInstant().plusMillis(1);
    TestCluster.await("it expires", () -> Instant.now().isAfter(expiry));

    assertRefusedBothWays(south);
    assertThat(callers).containsExactly("south");
  }

  @Test
  void aResumedSessionDoesNotOutliveItsCertificate() throws Exception {
    Identity brief = nodes.identity("south", Duration.ofSeconds(5));
    Node south = listening(nodes.start(brief, null, 1 << 20));
    // The answer brings the ticket with which the next connection resumes.
    knock(north, south);
    Instant expiry = brief.certificate().getNotAfter().toInstant().plusMillis(1);
    TestCluster.await("it expires", () -> Instant.now().isAfter(expiry));

    assertThatThrownBy(() -> knock(north, south)).isInstanceOf(NearjoinException.class);
    assertThat(callers).containsExactly("north");
  }

  @Test
  void aPeerWithTwoAddressesIsFoundAtTheSecond() throws Exception {
    Node south = listening(nodes.start("south"));
    Node west = nodes.start("west");
    Address now = nodes.peers.address("south").orElseThrow();
    nodes.peers.put("south", new Address(now.host(), west.transport().port()), now);

    assertThatThrownBy(() -> knock(north, south)).hasMessageContaining("certificate of west");
    knock(north, south);

    assertThat(callers).containsExactly("north");
  }

  private void assertRefusedBothWays(Node other) {
    assertThatThrownBy(() -> knock(north, other))
        .isInstanceOf(NearjoinException.class)
        .hasMessageContaining("PKIX");
    assertThatThrownBy(() -> knock(other, north)).isInstanceOf(NearjoinException.class);
  }

  private Node listening(Node node) {
    node.transport()
        .serve(
            KNOCK,
            (caller, request) -> {
              callers.add(caller);
              return request;
            });
    return node;
  }

  private static void knock(Node from, Node to) throws InterruptedException {
    from.transport().call(to.transport().self(), KNOCK, new byte[0], Duration.ofSeconds(30));
  }

  /** Under TLS 1.3 a client learns of a refusal only when it reads, so this sends a probe. */
  private boolean isAnswered(SSLContext tls, String version) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    SSLSocket socket =
        (SSLSocket) tls.getSocketFactory().createSocket(loopback, north.transport().port());
    try (socket) {
      SSLParameters parameters = new SSLParameters(null, new String[] {version});
      parameters.setApplicationProtocols(new String[] {Handshake.VERSION});
      socket.setSSLParameters(parameters);
      socket.getOutputStream().write(Frame.signal(Frame.Kind.PROBE, 0, 0).encode());
      return socket.getInputStream().read() >= 0;
    } catch (IOException refused) {
      return false;
    }
  }
}
