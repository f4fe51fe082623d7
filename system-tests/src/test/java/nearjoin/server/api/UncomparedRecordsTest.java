package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncomparedRecordsTest {
  @Test
  void aRecordThatNoRuleComparedIsNotSaidToHaveNoDuplicate(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.put("d", "unique", "deed", "No other deed is like this");
      cluster.runUnder("[{'name':'deeds','where':{'kind':['deed']}}]");

      assertThat(cluster.get("lookup?ask=offices&id=alone").path("notice").asText())
          .contains("no rule compared")
          .doesNotContain("no duplicate");
      assertThat(cluster.get("partners?office=d&id=alone").path("notice").asText())
          .contains("not compared");
      assertThat(cluster.get("lookup?ask=offices&id=unique").path("notice").asText())
          .contains("no duplicate");
      assertThat(cluster.get("partners?office=d&id=unique").has("notice")).isFalse();
    }
  }
}
