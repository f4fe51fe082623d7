package nearjoin.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import nearjoin.config.NodeConfig;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.KeyFiles;
import nearjoin.server.node.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryTest {
  @TempDir Path folder;

  @Test
  void aNodeReportsTheEndOfTheCertificateThatItShowsAndNotOfOneThatItRefused() throws Exception {
    LocalCluster local = LocalCluster.create(folder.resolve("cluster"), LocalPlan.of(1).voters(1));
    NodeConfig config = NodeConfig.read(local.configFile(local.offices().getFirst()));
    X509Certificate first = Certificates.read(config.identity().certificate());
    try (Node node = Node.start(config)) {
      var _ = replaceKeys(config, Authority.create(folder.resolve("another")), 20);
      assertReports(node, first);

      assertReports(node, replaceKeys(config, Authority.open(config.authority().getParent()), 30));
    }
  }

  private X509Certificate replaceKeys(NodeConfig config, Authority by, int days)
      throws IOException {
    X509Certificate issued = by.issue(config.office(), List.of(), Duration.ofDays(days), folder);
    KeyFiles made = KeyFiles.in(folder, KeyFiles.NODE);
    Files.copy(made.key(), config.identity().key(), REPLACE_EXISTING);
    Files.copy(made.certificate(), config.identity().certificate(), REPLACE_EXISTING);
    // A node sees a change by this time, however coarse the disk's clock is.
    Files.setLastModifiedTime(
        config.identity().certificate(), FileTime.from(issued.getNotAfter().toInstant()));
    return issued;
  }

  private static void assertReports(Node node, X509Certificate shown) {
    assertThat(node.vitals().read().certificatesEndMillis())
        .isEqualTo(shown.getNotAfter().toInstant().toEpochMilli());
  }
}
