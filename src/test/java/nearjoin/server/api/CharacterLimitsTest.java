package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.issues.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CharacterLimitsTest {
  @Test
  @ExpectedToFail(bug = 2274)
  void aCharacterBeyondTheBasicPlaneCountsOnce(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      String note = "a".repeat(999) + Character.toString(0x20bb7);
      String body = "{'finding': 'unsure', 'note': '%s'}".formatted(note);

      assertThat(cluster.send(cluster.secret, "PUT verdicts?run=1&cluster=1", body).statusCode())
          .isEqualTo(200);
    }
  }
}
