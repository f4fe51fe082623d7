package nearjoin.net.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.RenewableIdentity;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRenewalTest {
  private static final Route CALLER = new Route(1, "test");
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path folder;

  @Test
  void aRunningNodeGoesOnUnderItsRenewedCertificateOnceTheOldOneIsRevoked() throws Exception {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      Identity old = nodes.identity("north", DAY);
      Transport north =
          nodes
              .start(RenewableIdentity.of(files("north")), "127.0.0.1", null, 64 << 20)
              .transport();
      Transport south = nodes.start("south").transport();
      List.of(north, south)
          .forEach(node -> node.serve(CALLER, (caller, _) -> caller.getBytes(UTF_8)));
      assertThat(call(north, "south")).isEqualTo("north");
      assertThat(call(south, "north")).isEqualTo("south");

      nodes.authority.renew(folder.resolve("north"), DAY);
      nodes.peers.revoke(List.of(Certificates.serial(old.certificate())));

      assertThat(call(north, "south")).isEqualTo("north");
      assertThat(call(south, "north")).isEqualTo("south");
    }
  }

  @Test
  void aCertificateWhoseKeyHasNotArrivedYetIsNotUsed() throws Exception {
    try (TlsNodes nodes = new TlsNodes(folder)) {
      Identity old = nodes.identity("north", DAY);
      RenewableIdentity identity = RenewableIdentity.of(files("north"));
      nodes.authority.issue("north", List.of(), DAY, folder.resolve("new"));

      Files.write(files("north").certificate(), Files.readAllBytes(files("new").certificate()));
      assertThat(identity.get()).isEqualTo(old);
      Files.write(files("north").key(), Files.readAllBytes(files("new").key()));
      assertThat(identity.get()).isEqualTo(Identity.read(files("new")));
    }
  }

  private KeyFiles files(String name) {
    return KeyFiles.in(folder.resolve(name), KeyFiles.NODE);
  }

  private static String call(Transport from, String to) throws Exception {
    return new String(
        TestCluster.persistently(() -> from.call(to, CALLER, new byte[0], Duration.ofSeconds(30))),
        UTF_8);
  }
}
