package nearjoin.net.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A name with two addresses, of which the first is dead. It needs a hosts file of its own. */
class SeveralAddressesTest {
  private static final String NAME = "two.test";

  @Test
  void nodesAndClientsReachTheLiveOne(@TempDir Path folder) throws Exception {
    assumeTrue(new ProcessBuilder("sh", "-c", "unshare --mount true").start().waitFor() == 0);
    Path hosts =
        Files.writeString(folder.resolve("hosts"), "127.0.0.2 two.test\n127.0.0.3 two.test\n");
    Process child =
        new ProcessBuilder(
                "unshare",
                "--mount",
                "sh",
                "-c",
                "mount --bind \"$0\" /etc/hosts && exec \"$@\"",
                hosts.toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SeveralAddressesTest.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
  }

  @SuppressWarnings("AddressSelection") // Which one it selects is the point.
  static void main(String[] arguments) throws Exception {
    try (ServerSocket node = listenOnTheSecond()) {
      Address address = new Address(NAME, node.getLocalPort());
      new Dialler(InetAddress.getLoopbackAddress(), () -> {})
          .connect(address, Duration.ofSeconds(30))
          .close();
      assertThat(address.resolve()).as("for datagrams").isEqualTo(node.getLocalSocketAddress());
    }
    try (ServerSocket web = listenOnTheSecond()) {
      PreferredAddresses.probe(URI.create("http://" + NAME + ":" + web.getLocalPort()).toURL());
      assertThat(new InetSocketAddress(NAME, web.getLocalPort()))
          .as("as the JDK's clients resolve it")
          .isEqualTo(web.getLocalSocketAddress());
    }
  }

  private static ServerSocket listenOnTheSecond() throws Exception {
    return new ServerSocket(0, 0, InetAddress.getAllByName(NAME)[1]);
  }
}
