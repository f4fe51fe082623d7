package nearjoin.server.enrolment;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.enrolment.CertificateRenewer.requireSameGeneration;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.pki.Authority;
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
}
