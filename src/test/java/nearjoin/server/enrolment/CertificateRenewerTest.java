package nearjoin.server.enrolment;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.enrolment.CertificateRenewer.renewNow;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.NodeConfig;
import nearjoin.config.Timing;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.pki.Revocations;
import nearjoin.net.transport.Address;
import nearjoin.server.enrolment.SigningCalls.OfficeCertificates;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRenewerTest {
  private static final Duration DAY = Duration.ofDays(1);

  @Test
  void aRenewalThatFallsBackIntoARevokedGenerationIsRefused(@TempDir Path folder) throws Exception {
    Authority authority = Authority.create(folder.resolve("authority"));
    authority.noteGeneration("b", 1);
    Path keys = folder.resolve("identity");
    X509Certificate present = authority.issue("b", List.of("localhost"), DAY, keys);
    NodeConfig config = configOfB(keys, authority);
    X509Certificate server = Certificates.read(KeyFiles.in(keys, KeyFiles.HTTPS).certificate());
    String newServer =
        Certificates.pem(authority.certifyServer(List.of("localhost"), server.getPublicKey(), DAY));
    // Release 0.4.0 signs every certificate as the first generation.
    AtomicInteger generation = new AtomicInteger(0);

    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.stop("a");
      SigningCalls.RENEW.serve(
          cluster.network.join("a"),
          (office, _) ->
              new OfficeCertificates(
                  Certificates.pem(
                      authority.certifyNode(office, generation.get(), present.getPublicKey(), DAY)),
                  newServer));

      assertFails(ErrorCode.NOT_READY, "Upgrade", () -> renewNow(cluster.node("b"), config));
      assertThat(Certificates.read(config.identity().certificate())).isEqualTo(present);
      assertThat(Certificates.read(config.https().certificate())).isEqualTo(server);

      generation.set(1);
      X509Certificate renewed = renewNow(cluster.node("b"), config);
      assertThat(Certificates.read(config.identity().certificate()))
          .isEqualTo(renewed)
          .isNotEqualTo(present);
      assertThat(config.https().certificate()).hasContent(newServer);
    }
  }

  @Test
  @ExpectedToFail(bug = 399)
  void aCertificateThatTheLastReleaseSignsAfterARevocationIsGood(@TempDir Path folder) {
    Authority authority = Authority.create(folder);
    Revocations revoked = new Revocations(Set.copyOf(Revocations.ofGenerations("east", 0)));

    // An authority that has not noted the revocation signs as release 0.4.0 does.
    assertThat(revoked.cover(authority.issue("east", List.of(), DAY, folder.resolve("east"))))
        .isFalse();
  }

  /** A renewal reads only the keys and the timeouts from it. */
  private static NodeConfig configOfB(Path keys, Authority authority) {
    return new NodeConfig(
        "b",
        keys.resolve("data"),
        keys.resolve("mirror"),
        keys.resolve("founding.json"),
        new Address("localhost", 1),
        authority.nodesRoot(),
        null,
        KeyFiles.in(keys, KeyFiles.NODE),
        new Address("localhost", 2),
        KeyFiles.in(keys, KeyFiles.HTTPS),
        keys.resolve("credentials.json"),
        null,
        null,
        Timing.of(Duration.ofSeconds(1), Duration.ofMinutes(5)));
  }
}
