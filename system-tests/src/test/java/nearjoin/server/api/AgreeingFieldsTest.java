package nearjoin.server.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Settings;
import nearjoin.common.json.Json;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.RulesJson;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rule with {@code same}, on real nodes. */
class AgreeingFieldsTest {
  private static final String KEYS = "'fields':['name'],'threshold':'0.5'";
  private static final String SAME = KEYS + ",'same':[['born','dob']],'none':['1900-01-01']";
  private static final String RULES = "[{'name':'r'," + SAME + "}]";
  private static final String PAIR = "office_a=a&id_a=p&office_b=b&id_b=p";

  @TempDir Path folder;

  @Test
  void onlyRecordsThatAgreeArePairedAndPeopleSeePlainWords() throws Exception {
    try (AuditedCluster cluster = people()) {
      cluster.runUnder(RULES);

      assertThat(pairs(cluster, "")).singleElement().asString().startsWith("a,p,b,p,2,3,");
      JsonNode paired = cluster.get("comparison?" + PAIR);
      assertThat(paired.at("/rules/0/only_a")).hasToString("[\"KING\"]");
      assertThat(paired.at("/sides/0/fields").findValuesAsText("same"))
          .containsExactly("false", "true");
      assertThat(paired.at("/sides/0/fields/0/parts").findValuesAsText("differs"))
          .containsExactly("false", "true");
      assertThat(whyNot(cluster, "c")).isEqualTo("They differ in born/dob, which must agree.");
      assertThat(whyNot(cluster, "d"))
          .isEqualTo("The rule does not cover d p. It needs a real value in born/dob.");

      assertThat(cluster.awaitInterimWithout("d", 1)).isEqualTo(2);
      assertThat(pairs(cluster, "?interim=true")).singleElement().asString().startsWith("a,p,b,p,");
    }
  }

  @Test
  void aVerdictLastsAsLongAsTheWordsThatAgree() throws Exception {
    try (AuditedCluster cluster = people()) {
      cluster.runUnder("[{'name':'r'," + KEYS + "}]");
      cluster.call(cluster.secret, "PUT verdicts?run=1&rule=r&" + PAIR, "{'finding':'duplicate'}");

      cluster.runUnder(RULES);
      assertThat(finding(cluster, 2, "r")).isEqualTo("duplicate");

      put(cluster, "b", "Ada Lovelace", "DOB", "1815-12-10T00:00:00");
      cluster.nodes.completeRun("a");
      assertThat(cluster.get("clusters?show=new").path("items")).isEmpty();
      cluster.runUnder("[{'name':'renamed'," + SAME + "}]");
      assertThat(finding(cluster, 4, "renamed")).isEqualTo("duplicate");

      put(cluster, "a", "Ada Lovelace King", "born", "1990-05-05");
      put(cluster, "b", "Ada Lovelace", "dob", "1990-05-05");
      cluster.nodes.completeRun("a");
      assertThat(pairs(cluster, "")).hasSize(1);
      assertThat(finding(cluster, 5, "renamed")).as("these are other people").isEmpty();
      assertThat(cluster.get("clusters?show=new").path("items")).hasSize(1);
      assertThat(cluster.get("verdicts?run=5&rule=renamed&" + PAIR).path("pending"))
          .hasToString("false");

      cluster.nodes.stop("a");
      cluster.nodes.start("a");
      cluster.nodes.completeRun("a");
      TestCluster.persistently(() -> cluster.nodes.control("a").eraser().erase("b", "p", "root"));
      assertThat(requireNonNull(cluster.nodes.completeRun("a").published()).pairs()).isZero();
    }
  }

  /** The first two dates have one set of 2-grams. */
  @ParameterizedTest
  @CsvSource({
    "qgram:2, 1911-01-11, 1911-11-01, '', true",
    "words,   1911-01-11, 1911-11-01, '', false",
    "words,   1911-11-01, 1911-11-01, distinct, false"
  })
  void onceTheJudgedTextIsGoneOnlyWholeWordsKeepAVerdict(
      String tokeniser, String judged, String now, String finding, boolean pending)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      String keys = "'name':'r','tokeniser':'" + tokeniser + "'," + KEYS;
      put(cluster, "a", "Ada Lovelace", "born", now);
      put(cluster, "b", "Ada Lovelace", "born", judged);
      cluster.runUnder("[{" + keys + "}]");
      cluster.call(cluster.secret, "PUT verdicts?run=1&rule=r&" + PAIR, "{'finding':'distinct'}");
      put(cluster, "b", "Lovelace, Ada", "born", now);
      cluster.nodes.completeRun("a");
      assertThat(finding(cluster, 2, "r")).isEqualTo("distinct");
      RecordStore store = cluster.nodes.node("b").store();
      assertThat(store.retainFrom(store.position())).isTrue();

      cluster.runUnder("[{" + keys + ",'same':['born']}]");

      assertThat(finding(cluster, 3, "r")).isEqualTo(finding);
      assertThat(cluster.get("verdicts?run=3&rule=r&" + PAIR).path("pending").asBoolean())
          .isEqualTo(pending);
    }
  }

  /** Tags make such tokens four times as long, and a crowd sends them as text. */
  @Test
  void theLargestRecordsArePaired() throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      String text =
          new Random(1)
              .ints(260_000, 'a', 'z' + 1)
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      put(cluster, "a", text, "born", "1815");
      put(cluster, "b", text.substring(30_000), "dob", "1815");
      cluster.runUnder("[{'name':'r','tokeniser':'qgram:9'," + SAME + "}]");

      assertThat(pairs(cluster, ""))
          .singleElement()
          .asString()
          .startsWith("a,p,b,p,229992,259992,");
    }
  }

  @Test
  void itIsRefusedUntilEveryNodeKnowsIt() throws Exception {
    List<Rule> rules = RulesJson.parse(Json.MAPPER.readTree(RULES.replace('\'', '"')));
    assertThat(new Entry.ChangeSettings(null, Settings.DEFAULT.withRules(rules), 0).sinceVersion())
        .isEqualTo(Release.THIRD_VERSION);
    try (TestCluster cluster = new TestCluster(folder, 4, 3).fromVersionOne()) {
      List.of("a", "b", "c").forEach(cluster::start);
      TestCluster.await("it is ready", () -> cluster.node("a").isReady());

      assertThatThrownBy(() -> cluster.control("a").changeSettings(old -> old.withRules(rules)))
          .hasMessageContaining("'same' needs cluster version 3");
    }
  }

  private AuditedCluster people() throws Exception {
    var cluster = new AuditedCluster(folder, false);
    put(cluster, "a", "Ada Lovelace King", "born", "1815-12-10");
    put(cluster, "b", "LOVELACE, Ada", "dob", "1815-12-10");
    put(cluster, "c", "Ada Lovelace", "born", "1815-10-12");
    put(cluster, "d", "Ada Lovelace", "born", "1900-01-01");
    return cluster;
  }

  private static void put(
      AuditedCluster cluster, String office, String name, String field, String born)
      throws InterruptedException {
    cluster.put(
        office, Json.bytes(Json.object().put("id", "p").put("name", name).put(field, born)));
  }

  private static List<String> pairs(AuditedCluster cluster, String query) throws Exception {
    return cluster
        .send(cluster.secret, "GET pairs" + query, "")
        .body()
        .lines()
        .filter(it -> it.contains(",p,"))
        .toList();
  }

  private static String whyNot(AuditedCluster cluster, String office) throws Exception {
    return cluster
        .get("comparison?office_a=a&id_a=p&id_b=p&office_b=" + office)
        .path("why_not")
        .asText();
  }

  private static String finding(AuditedCluster cluster, long run, String rule) throws Exception {
    return cluster
        .get("verdicts?run=" + run + "&rule=" + rule + "&" + PAIR)
        .at("/verdict/finding")
        .asText();
  }
}
