package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UndecidedFindingsTest {
  private static final String FIXED = "findings?state=fixed";
  private static final String FILE = "content=findings&state=fixed";

  @Test
  void theFixedListSaysWhenItWaitsForAnOffice(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.putPairs(1);
      cluster.nodes.completeRun("a");
      cluster.put("a", "p0", "parcel", "Corrected");

      cluster.nodes.completeRun("a");
      cluster.nodes.stop("b");
      cluster.call(
          cluster.secret,
          "PUT verdicts?run=1&office_a=a&id_a=p0&office_b=b&id_b=p0",
          "{'finding':'duplicate'}");
      TestCluster.await(
          "the leader has tried",
          () -> cluster.send(cluster.secret, "GET " + FIXED, "").statusCode() == 200);

      JsonNode waiting = cluster.get(FIXED);
      assertThat(waiting.path("items")).isEmpty();
      assertThat(waiting.path("notice").asText()).contains("may grow");
      assertThat(cluster.get(FIXED + "&office=c").hasNonNull("notice")).isFalse();
      assertThat(cluster.export(FILE).body()).contains("NOT_READY", "an office has yet to tell");

      assertThat(cluster.get("findings?state=pending").findValuesAsText("office"))
          .containsExactly("a", "b");
      assertThat(cluster.get("progress").at("/offices/a/pending").asInt()).isOne();

      cluster.nodes.up();
      TestCluster.await("both are fixed", () -> cluster.get(FIXED).path("total").asInt() == 2);
      assertThat(cluster.get(FIXED).hasNonNull("notice")).isFalse();
      assertThat(cluster.export(FILE).body().lines()).hasSize(3);
    }
  }

  @Test
  void aDeletionNeedsNoWordFromThePartnersOffice(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.putPairs(1);
      cluster.nodes.completeRun("a");
      cluster.delete("a", "p0");
      cluster.nodes.completeRun("a");
      cluster.nodes.stop("b");
      cluster.call(
          cluster.secret,
          "PUT verdicts?run=1&office_a=a&id_a=p0&office_b=b&id_b=p0",
          "{'finding':'duplicate'}");

      TestCluster.await(
          "the leader has tried",
          () -> cluster.send(cluster.secret, "GET " + FIXED, "").statusCode() == 200);
      assertThat(cluster.get(FIXED).hasNonNull("notice")).isFalse();
      assertThat(cluster.export(FILE).body().lines()).hasSize(3);
    }
  }
}
