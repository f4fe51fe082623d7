package nearjoin.server.node.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.json.Json;
import nearjoin.records.sources.GoodPass;
import nearjoin.records.sources.SourceRegister;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.api.results.RunJson;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.status.ClusterStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SideBySide
class OfficeInputsTest {
  @TempDir Path folder;

  @Test
  void aStaleSourceMakesItsOfficeAbsentUntilAPassSucceeds() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      pass(cluster.node("b").sources(), Duration.ofHours(2));
      cluster.stop("b");
      cluster.start("b");
      TestCluster.await(
          "status names the source",
          () -> String.valueOf(row(cluster, "b").problem()).contains("The source deeds"));
      assertThat(row(cluster, "b").sources()).containsOnlyKeys("deeds");

      long run = cluster.startRun("a", Duration.ofMinutes(1));
      TestCluster.await(
          "the run waits for the source",
          () -> String.valueOf(cluster.control("a").status().progress()).contains("source deeds"));

      pass(cluster.node("b").sources(), Duration.ZERO);
      RunReport report = cluster.awaitEnd("a", run);
      assertThat(report.state()).isEqualTo(RunReport.State.COMPLETE);
      assertThat(json(report).at("/sources/b/deeds").asText())
          .isEqualTo(row(cluster, "b").sources().get("deeds").toString());
      assertThat(row(cluster, "b").problem()).isNull();

      cluster.node("b").sources().markFailing("deeds");
      assertThat(row(cluster, "b").problem()).contains("is failing");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void theOthersGetTheirInterimResultAtOnce(String overdue) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      for (String office : List.of("a", "b", "c")) {
        cluster.write(office, "1", 1);
      }
      pass(cluster.node(overdue).sources(), Duration.ofHours(2));

      long run = cluster.startRun("a", Duration.ofHours(6));
      RunLog log = cluster.node("a").runLog().orElseThrow();
      TestCluster.await("an interim result", () -> log.read(it -> it.runs().interim()).isPresent());
      var interim = log.read(it -> it.runs().interim()).orElseThrow().facts();
      assertThat(interim.lackingOffices()).containsExactly(overdue);
      assertThat(interim.lackingCells()).isEmpty();
      assertThat(interim.pairs()).isOne();

      pass(cluster.node(overdue).sources(), Duration.ZERO);
      assertThat(cluster.awaitEnd("a", run).facts().pairs()).isEqualTo(3);
    }
  }

  @Test
  void aRunCountsRecordsWithoutTokens() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("a", "1", 1);
      cluster.write("b", "1", 1);
      put(cluster, "2", "--");
      put(cluster, "3", "");
      assertThat(json(cluster.completeRun("a")).path("records_without_tokens"))
          .hasToString("{\"b\":2}");

      put(cluster, "2", "Ines");
      // A pass has the office count ahead of the cutoff.
      pass(cluster.node("b").sources(), Duration.ZERO);
      assertThat(json(cluster.completeRun("a")).path("records_without_tokens"))
          .hasToString("{\"b\":1}");
    }
  }

  @Test
  void aRunNamesAFieldThatNoRecordHas() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("a", "1", 1);
      put(cluster, "1", "Ines");
      var match = new MatchSettings(Threshold.DEFAULT, "words", List.of("owner", "onwer"));
      cluster.control("a").changeSettings(_ -> new Settings(match, null, 2, 60));

      JsonNode run = json(cluster.completeRun("a"));
      assertThat(run.path("fields_in_no_record")).hasToString("[\"onwer\"]");
      assertThat(run.path("records_without_tokens")).hasToString("{\"a\":1}");
    }
  }

  @Test
  void aRunNamesAFieldOnceItsLastRecordHasLostIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      put(cluster, "1", "Ines");
      putFields(cluster, "2", "{\"Owner (2)\":\"Bo\"}");
      var match = new MatchSettings(Threshold.DEFAULT, "words", List.of("owner"));
      cluster.control("a").changeSettings(_ -> new Settings(match, null, 2, 60));
      assertThat(json(cluster.completeRun("a")).has("fields_in_no_record")).isFalse();

      putFields(cluster, "1", "{\"owner_name\":\"Ines\"}");
      assertThat(json(cluster.completeRun("a")).has("fields_in_no_record")).isFalse();

      cluster.node("b").store().write(List.of(Change.delete("2")));
      assertThat(json(cluster.completeRun("a")).path("fields_in_no_record"))
          .hasToString("[\"owner\"]");
    }
  }

  private static void pass(SourceRegister sources, Duration ago) {
    sources.passed(
        "deeds", new GoodPass("", ago.toMillis(), 3_600L, List.of(), null, null, null, 0L, false));
  }

  private static void put(TestCluster cluster, String id, String owner) {
    putFields(cluster, id, "{\"owner\":\"%s\"}".formatted(owner));
  }

  private static void putFields(TestCluster cluster, String id, String json) {
    byte[] fields = json.getBytes(UTF_8);
    cluster.node("b").store().write(List.of(Change.put(ValidRecord.parse(id, fields))));
  }

  private static JsonNode json(RunReport report) throws Exception {
    return Json.MAPPER.readTree(Json.bytes(RunJson.of(report)));
  }

  private static ClusterStatus.NodeStatus row(TestCluster cluster, String office) throws Exception {
    return cluster.control("a").status().nodes().stream()
        .filter(node -> node.office().equals(office))
        .findAny()
        .orElseThrow();
  }
}
