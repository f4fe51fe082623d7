package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import nearjoin.common.json.Json;
import nearjoin.records.store.RecordStore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private static String rule(String key, String value) {
    return "[{'name':'r','threshold':'0.5','" + key + "':'" + value + "'}]";
  }

  private static void put(AuditedCluster cluster, String office, String id, String name)
      throws InterruptedException {
    cluster.put(office, Json.bytes(Json.object().put("id", id).put("name", name)));
  }
}
