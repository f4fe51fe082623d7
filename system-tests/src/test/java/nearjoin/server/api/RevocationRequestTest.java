package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationRequestTest {
  @Test
  void aSerialThatNoCertificateCanHaveIsRefused(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      String admin = cluster.add(new Credential("root", Role.ADMIN, null));

      HttpResponse<String> answer = cluster.send(admin, "POST revocations", "{'serial':'BAD'}");

      assertThat(answer.statusCode()).isEqualTo(400);
      assertThat(answer.body()).contains("hexadecimal");
    }
  }
}
