package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.tokens.ValidRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CharacterLimitsTest {
  private static final String WIDE = Character.toString(0x20bb7);

  @Test
  void aCharacterBeyondTheBasicPlaneCountsOnce(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      String note = "a".repeat(999) + Character.toString(0x20bb7);
      String body = "{'finding': 'unsure', 'note': '%s'}".formatted(note);

      assertThat(cluster.send(cluster.secret, "PUT verdicts?run=1&cluster=1", body).statusCode())
          .isEqualTo(200);
      String link = "PUT links?office_a=a&id_a=d1&office_b=d&id_b=alone";
      cluster.call(cluster.secret, link, "{'note': '%s'}".formatted(WIDE.repeat(1000)));
      cluster.assertRefused(
          cluster.secret, link, "{'note': '%s'}".formatted(WIDE.repeat(1001)), 413, "found 1001");
      cluster.call(cluster.secret, "POST search", "{'words': '%s'}".formatted(WIDE.repeat(200)));
    }
  }

  @Test
  void alsoInAFieldsName() {
    assertThat(withAFieldNamed(WIDE.repeat(1000)).id()).isEqualTo("1");
    for (String character : List.of(WIDE, "a")) {
      assertThatThrownBy(() -> withAFieldNamed(character.repeat(1001)))
          .hasMessageContaining("at most 1000 characters");
    }
  }

  @Test
  void aCredentialLastsTenYearsWithTheirLeapDays(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      String admin = cluster.add(new Credential("root", Role.ADMIN, null));
      LocalDateTime start = LocalDateTime.of(2028, 1, 1, 0, 0);
      long seconds = Duration.between(start, start.plusYears(10)).toSeconds();
      String body = "{'role': 'auditor', 'sha256': '" + "a".repeat(64) + "', 'lifetime_seconds': ";

      cluster.assertRefused(admin, "PUT credentials/eve", body + (seconds + 1) + "}", 400, "lasts");
      cluster.call(admin, "PUT credentials/eve", body + seconds + "}");
    }
  }

  private static ValidRecord withAFieldNamed(String name) {
    return ValidRecord.parse("1", ("{\"" + name + "\":1}").getBytes(UTF_8));
  }
}
