package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GonePairsTest {
  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aCorrectionIsToldFromADeletionAndFromOtherSettings() throws Exception {
    assertThat(reasons()).isEmpty();
    cluster.put("b", "d2", "deed", "Corrected beyond recognition");
    cluster.delete("d", "007");
    cluster.nodes.completeRun("a");
    cluster.put("d", "007", "owner", "Written again after the cutoff");

    assertThat(reasons()).containsExactlyInAnyOrder("d2 corrected", "d3 corrected", "007 deleted");
    assertThat(
            cluster
                .get("comparison?office_a=a&id_a=d1&office_b=b&id_b=d2")
                .at("/gone/0/notice")
                .asText())
        .isEqualTo("They were a pair in run 1. Since then, a record was corrected.");

    cluster.nodes.stop("d");
    assertThat(reasons()).contains("007 corrected_or_deleted", "d2 corrected");
  }

  @Test
  void aHigherThresholdFixesNothing() throws Exception {
    cluster.call(
        cluster.secret,
        "PUT verdicts?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2",
        "{'finding':'duplicate'}");
    cluster.call(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "PATCH settings",
        "{'threshold':'0.9'}");
    cluster.nodes.completeRun("a");

    assertThat(reasons()).containsExactlyInAnyOrder("d2 settings_changed", "d3 settings_changed");
    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @Test
  void aDeletedRecordCanStillBeAskedAbout() throws Exception {
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");

    JsonNode answer = cluster.get("comparison?office_a=a&id_a=d1&office_b=c&id_b=d3");

    assertThat(answer.at("/gone/0/why").asText()).isEqualTo("deleted");
    assertThat(answer.path("why_not").asText()).isEqualTo("The run did not hold c d3.");
  }

  @Test
  void aRetiredOfficesPairsAreNotCalledDeleted() throws Exception {
    cluster.nodes.control("a").retire("d");
    cluster.nodes.completeRun("a");

    assertThat(reasons()).containsExactly("007 office_retired");
  }

  @Test
  void aLostRecordIsToldFromOneThatWasDeletedElsewhere() throws Exception {
    cluster.nodes.stop("b");
    Path old = cluster.nodes.copy("b");
    cluster.nodes.up();
    cluster.putPairs(1);
    cluster.nodes.completeRun("a");
    cluster.nodes.stop("b");
    cluster.nodes.putBack("b", old);
    cluster.nodes.start("b");
    TestCluster.persistently(() -> cluster.nodes.control("a").acceptLoss("b", "fire"));
    cluster.delete("d", "007");
    cluster.nodes.completeRun("a");

    assertThat(reasons()).containsExactlyInAnyOrder("p0 records_lost", "007 deleted");

    cluster.awaitInterimWithout("d", 3);
    assertThat(cluster.get("summary?interim=true").at("/losses/0/reason").asText())
        .isEqualTo("fire");
  }

  @Test
  void aLossExplainsOnlyTheRecordsThatItTookWhateverIsWrittenAfterIt() throws Exception {
    cluster.nodes.stop("b");
    Path old = cluster.nodes.copy("b");
    cluster.nodes.up();
    cluster.putPairs(2);
    cluster.nodes.completeRun("a");
    cluster.nodes.stop("b");
    cluster.nodes.putBack("b", old);
    cluster.nodes.start("b");
    TestCluster.persistently(() -> cluster.nodes.control("a").acceptLoss("b", "fire"));
    TestCluster.await("b takes writes", cluster.nodes.node("b")::isReady);
    cluster.put("b", "p0", "deed", "Under the number that it had");
    cluster.delete("b", "d2");
    cluster.put("b", "p1", "deed", "Past the old cutoff");
    cluster.nodes.completeRun("a");

    assertThat(reasons())
        .containsExactlyInAnyOrder(
            "p0 records_lost", "p1 records_lost", "d2 deleted", "d3 deleted");
  }

  private List<String> reasons() throws Exception {
    List<String> reasons = new ArrayList<>();
    for (String line : cluster.export("content=gone&format=jsonl").body().lines().toList()) {
      JsonNode row = Json.MAPPER.readTree(line);
      reasons.add(row.path("id_b").asText() + " " + row.path("why").asText());
    }
    return reasons;
  }
}
