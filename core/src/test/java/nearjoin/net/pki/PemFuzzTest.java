package nearjoin.net.pki;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import nearjoin.common.codec.Fuzz;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an office sends to enrol or renew, mangled beneath its Base64. */
class PemFuzzTest {
  private static final Fuzz FUZZ = Fuzz.DEFAULT.withTrials(1500);

  @Test
  void aRequestForANodesKey() {
    fuzz(KeyRequest.forNode().request(), KeyRequest::nodeKeyIn);
  }

  @Test
  void aRequestForAServersKey() {
    fuzz(KeyRequest.forServer().request(), KeyRequest::serverKeyIn);
  }

  @Test
  void aCertificateToRenew(@TempDir Path folder) {
    Authority authority = Authority.create(folder.resolve("authority"));
    X509Certificate real =
        authority.certifyNode("north", 0, Issuer.newNodeKeys().getPublic(), Duration.ofDays(1));
    fuzz(
        Certificates.pem(real),
        pem -> {
          X509Certificate shown = Certificates.parse(pem);
          if (Certificates.isIssued(shown, authority.nodesRoot())) {
            assertThat(Certificates.office(shown)).isEqualTo("north");
            assertThat(shown.getPublicKey()).isEqualTo(real.getPublicKey());
          }
        });
  }

  private static void fuzz(String pem, Consumer<String> reader) {
    List<String> lines = pem.lines().toList();
    byte[] der = Base64.getDecoder().decode(String.join("", lines.subList(1, lines.size() - 1)));
    FUZZ.check(
        der,
        bytes ->
            reader.accept(
                String.join(
                    "\n",
                    lines.getFirst(),
                    Base64.getMimeEncoder().encodeToString(bytes),
                    lines.getLast())));
  }
}
