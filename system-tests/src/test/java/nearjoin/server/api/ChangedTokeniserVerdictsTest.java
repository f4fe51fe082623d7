package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import nearjoin.common.json.Json;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule makes its tokens in another way, after the judged text has been compacted away. */
class ChangedTokeniserVerdictsTest {
  private static final String PAIR = "&rule=r&office_a=a&id_a=p&office_b=b&id_b=p";

  @TempDir Path folder;

  /** Each rewrite keeps the tokens of the first rule. */
  @ParameterizedTest
  @CsvSource({
    "tokeniser, qgram:2,   words,      banana, bananana, true",
    "values,    canonical, as-written, 12.10,  12.1,     true",
    "tokeniser, qgram:2,   words,      banana, banana,   false"
  })
  void equalTokensOfOneKindDoNotVouchForAnother(
      String key, String before, String after, String judged, String now, boolean pending)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      put(cluster, "a", "p", "Ada Lovelace King " + now);
      put(cluster, "b", "p", "Ada Lovelace King " + judged);
      put(cluster, "b", "q", "Mary Somerville");
      cluster.runUnder(rule(key, before));
      cluster.call(cluster.secret, "PUT verdicts?run=1" + PAIR, "{'finding':'distinct'}");
      put(cluster, "b", "p", "Ada Lovelace King " + now);
      put(cluster, "b", "q", "Charles Babbage");
      cluster.nodes.completeRun("a");
      assertThat(cluster.get("verdicts?run=2" + PAIR).at("/verdict/finding").asText())
          .isEqualTo("distinct");
      RecordStore store = cluster.nodes.node("b").store();
      assertThat(store.retainFrom(store.position())).isTrue();

      cluster.runUnder(rule(key, after));

      JsonNode answer = cluster.get("verdicts?run=3" + PAIR);
      assertThat(answer.at("/verdict/finding").asText()).isEqualTo(pending ? "" : "distinct");
      assertThat(answer.path("pending").asBoolean()).isEqualTo(pending);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'tokeniser':'qgram:3'", "'values':'as-written'"})
  void aVerdictOnUnchangedTextOutlastsIt(String change) throws Exception {
    assertThat(
            afterARewrite(
                "'fields':['name']",
                "'name':'Ada King','shelf':'two'",
                "'fields':['name']," + change))
        .isEqualTo("distinct, 0 entities");
  }

  @Test
  void aPendingVerdictOfDistinctMergesNothing() throws Exception {
    assertThat(
            afterARewrite(
                "'fields':['name']",
                "'name':'King Ada','shelf':'one'",
                "'fields':['name'],'values':'as-written'"))
        .isEqualTo("pending, 0 entities");
  }

  @Test
  void equalTokensOfAllFieldsDoNotVouchForOne() throws Exception {
    assertThat(
            afterARewrite(
                "'fields':['name','shelf']",
                "'name':'Ada one','shelf':'King'",
                "'fields':['name']"))
        .isEqualTo(", 1 entities");
  }

  /** How a distinct pair stands under other terms, once one record's judged text is gone. */
  private String afterARewrite(String terms, String fields, String otherTerms) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      for (String office : List.of("a", "b")) {
        cluster.put(office, record("'name':'Ada King','shelf':'one'"));
      }
      cluster.runUnder("[{'name':'r','threshold':'0.3'," + terms + "}]");
      cluster.call(cluster.secret, "PUT verdicts?run=1" + PAIR, "{'finding':'distinct'}");
      TestCluster.await(
          "the digests are stored",
          () -> StoredWords.areAllRecorded(cluster.nodes.control("a").verdicts()));
      cluster.put("b", record(fields));
      cluster.delete("b", "d2");
      cluster.nodes.completeRun("a");
      assertThat(cluster.get("verdicts?run=2" + PAIR).at("/verdict/finding").asText())
          .isEqualTo("distinct");
      RecordStore store = cluster.nodes.node("b").store();
      assertThat(store.retainFrom(store.position())).isTrue();

      cluster.runUnder("[{'name':'r','threshold':'0.3'," + otherTerms + "}]");
      JsonNode answer = cluster.get("verdicts?run=3" + PAIR);
      return "%s, %s entities"
          .formatted(
              answer.path("pending").asBoolean()
                  ? "pending"
                  : answer.at("/verdict/finding").asText(),
              cluster.get("entities").path("total"));
    }
  }

  private static String rule(String key, String value) {
    return "[{'name':'r','threshold':'0.5','" + key + "':'" + value + "'}]";
  }

  private static void put(AuditedCluster cluster, String office, String id, String name)
      throws InterruptedException {
    cluster.put(office, Json.bytes(Json.object().put("id", id).put("name", name)));
  }

  private static byte[] record(String fields) {
    return ("{'id':'p'," + fields + "}").replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }
}
