package nearjoin.server.enrolment;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.enrolment.CertificateRenewer.requireSameGeneration;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Revocations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRenewerTest {
  private static final Duration DAY = Duration.ofDays(1);

  @Test
  void aRenewalThatFallsBackIntoARevokedGenerationIsRefused(@TempDir Path folder) {
    Authority authority = Authority.create(folder);
    authority.noteGeneration("east", 1);
    X509Certificate present = authority.issue("east", List.of(), DAY, folder.resolve("east"));

    requireSameGeneration(present, authority.certifyNode("east", 1, present.getPublicKey(), DAY));
    X509Certificate byLastRelease = authority.certifyNode("east", 0, present.getPublicKey(), DAY);
    assertFails(
        ErrorCode.NOT_READY, "Upgrade", () -> requireSameGeneration(present, byLastRelease));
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
}
