package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.common.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShownRuleTest {
  @Test
  void twoRecordsThatAreNoPairAreShownUnderARuleThatCoversThem(@TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      for (String office : List.of("a", "b")) {
        cluster.put(
            office,
            Json.bytes(
                Map.of(
                    "id",
                    "p",
                    "kind",
                    "owner",
                    "name",
                    "Ada King",
                    "born",
                    office.equals("a") ? "1815" : "1851")));
      }
      cluster.runUnder(
          "[{'name':'deeds','where':{'kind':['deed']}}, {'name':'born','fields':['name'],'same':['born']}]");

      assertThat(
              cluster.get("comparison?office_a=a&id_a=p&office_b=b&id_b=p").path("rule").asText())
          .isEqualTo("born");
    }
  }
}
