package nearjoin.server.api.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.Settings;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class ResultEndpointsTest {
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
  void aWrongQuestionIsRefusedWithItsCause() throws Exception {
    assertRefused("pairs?office=A", 404, "Did you mean 'a'?");
    assertRefused("clusters?office=", 404, "no office ''");
    assertRefused("clusters?kind=deeds", 404, "[deed, owner]");
    assertRefused("pairs?min_percnt=95", 400, "Unknown parameter 'min_percnt'");
    assertRefused("pairs?min_percent=90&below_percent=85", 400, "is empty");
    assertRefused("pairs?only=new&cluster=1", 400, "does not go with");
    assertRefused("partners?office=z&id=d1", 404, "no office 'z'");
    assertRefused("partners?office=d&id=7", 404, "d had no record '7' in run 1");
    assertRefused("exports?content=verdicts&only=new", 400, "does not go with");
    assertRefused("pairs?format=xml", 400, "[csv, jsonl, guarded, spreadsheet]");
    assertRefused("pairs?run=9", 404, "9");
    assertRefused("clusters?limit=10001", 400, "at most 10000");
    assertRefused("/review/..%2FPageFile.class", 404, "no such file");
    cluster.assertRefused(cluster.writerSecret, "GET clusters", "", 403, "may not");
    cluster.assertRefused("nobody", "POST exports", "", 401, "does not know");

    assertThat(cluster.get("partners?office=d&id=alone").path("total").asInt()).isZero();
    assertThat(cluster.get("lookup?id=%C2%A0d1%20").findValuesAsText("id")).containsExactly("d1");
  }

  @Test
  void filtersChooseClustersTheirPairsAndThePairToShowFirst() throws Exception {
    cluster.putPairs(2);
    cluster.nodes.completeRun("a");

    assertThat(firstIds("min_percent=88&below_percent=95")).containsExactly("p0", "p1");
    assertThat(firstIds("below_percent=90")).containsExactly("d1");
    assertThat(firstIds("min_size=3")).containsExactly("d1");
    assertThat(firstIds("max_size=2&office=b")).containsExactly("p0", "p1");
    assertThat(
            cluster.send(cluster.secret, "GET pairs?below_percent=90", "").body().lines().skip(1))
        .containsExactlyInAnyOrder("a,d1,b,d2,12,14,0.8571", "b,d2,c,d3,12,14,0.8571");
    assertThat(
            cluster
                .get("clusters?min_size=3&members=9")
                .at("/items/0/members")
                .findValuesAsText("id"))
        .containsExactly("d1", "d2", "d3");

    assertThat(cluster.get("clusters/3").at("/suggested/id_b").asText()).isEqualTo("d3");
    assertThat(cluster.get("clusters/3?below_percent=90&office=c").path("suggested").toString())
        .contains("d3", "d2");
    assertThat(cluster.get("clusters/3?min_percent=88&below_percent=95").path("fits").asBoolean())
        .isFalse();
  }

  @Test
  void aLargeClusterListsItsNewRecordsFirstAndCanBeSearched() throws Exception {
    cluster.put("d", "d4", "deed", AuditedCluster.DEED + "Meier");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("clusters/1").path("members").findValuesAsText("id"))
        .containsExactly("d4", "d1", "d2", "d3");
    assertThat(cluster.get("clusters/1?member_id=2").path("members").findValuesAsText("id"))
        .containsExactly("d2");
    assertThat(cluster.get("clusters/1?member_office=c").path("members").findValuesAsText("id"))
        .containsExactly("d3");
  }

  @Test
  void aComparisonShowsRecordsAsTheyWereInItsRun() throws Exception {
    String pair = "office_a=b&id_a=d2&office_b=a&id_b=d1";
    cluster.put("b", "d2", "deed", "Corrected beyond recognition");
    cluster.nodes.completeRun("a");

    JsonNode then = cluster.get("comparison?run=1&" + pair);
    assertThat(then.path("overlap") + "/" + then.path("union")).isEqualTo("12/14");
    assertThat(marked(then, "differs")).containsExactly("Meyer", "Meier");
    assertThat(cluster.trail.getLast().read())
        .isEqualTo(Map.of("b", List.of("d2"), "a", List.of("d1")));

    JsonNode now = cluster.get("comparison?" + pair);
    assertThat(now.path("why_not").asText())
        .isEqualTo("They score 0.0625, and the threshold is 0.8.");
    assertThat(now.toString()).doesNotContain("recognition").contains("only an admin", "Meier");
    String admin = cluster.add(new Credential("root", Role.ADMIN, null));
    assertThat(marked(cluster.call(admin, "GET comparison?" + pair, ""), "differs"))
        .contains("recognition");

    assertThat(
            cluster
                .get("comparison?office_a=d&id_a=007&office_b=d&id_b=alone")
                .path("why_not")
                .asText())
        .contains("Both are in d");
    cluster.put("d", "late", "deed", AuditedCluster.DEED);
    JsonNode late = cluster.get("comparison?office_a=a&id_a=d1&office_b=d&id_b=late");
    assertThat(late.path("why_not").asText()).isEqualTo("The run did not hold d late.");
    assertThat(late.path("sides").findValuesAsText("held")).containsExactly("true", "false");
    assertThat(late.path("overlap").asInt()).isEqualTo(12);
    assertThat(late.at("/sides/1/fields")).isEmpty();
    assertThat(late.at("/rules/0/only_a")).isEmpty();
    assertRefused("comparison?office_a=a&id_a=d1&office_b=d&id_b=never", 404, "has none now");
  }

  /** An erasure reaches the office before it replaces the results, and may break off there. */
  @Test
  void aNewRecordUnderTheIdOfAPairedOneIsNotShown() throws Exception {
    RecordStore store = cluster.nodes.node("d").store();
    store.erase("007", store.write(List.of(Change.delete("007"))).getFirst().sequence());
    cluster.put("d", "007", "will", "Nobody has matched this");
    assertThat(cluster.get("comparison?office_a=a&id_a=d1&office_b=d&id_b=007").toString())
        .doesNotContain("Nobody")
        .contains("only an admin");
  }

  @Test
  void swappedFieldsAreMarkedAlthoughTheScoreIsOne() throws Exception {
    cluster.put(
        "a", "{\"id\":\"s\",\"grantor\":\"Ada\",\"grantee\":\"Bo\",\"lot\":\"9\"}".getBytes(UTF_8));
    cluster.put(
        "b",
        "{\"id\":\"s\",\"Grantor\":\"Bo\",\"grantee\":\"Ada\",\"plot\":\"9\"}".getBytes(UTF_8));
    cluster.nodes.completeRun("a");

    JsonNode comparison = cluster.get("comparison?office_a=a&id_a=s&office_b=b&id_b=s");
    assertThat(marked(comparison, "differs")).isEmpty();
    assertThat(marked(comparison, "moved")).containsExactly("Ada", "Bo", "Bo", "Ada");
  }

  @Test
  void onlyRunsThatAreKeptAreOffered() throws Exception {
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), it.nightly(), 2, it.deadlineSeconds()));
    for (int night = 2; night <= 3; night++) {
      cluster.put("d", "alone", "parcel", "Night " + night);
      cluster.nodes.shiftClock(Duration.ofDays(1));
      cluster.nodes.completeRun("a");
    }
    assertThat(cluster.get("summary").path("kept_runs").toString()).isEqualTo("[3,2]");
    assertRefused("summary?run=1", 404, "no longer kept");
  }

  private static List<String> marked(JsonNode comparison, String mark) {
    return comparison.findParents(mark).stream()
        .filter(part -> part.path(mark).asBoolean())
        .map(part -> part.path("text").asText())
        .toList();
  }

  private List<String> firstIds(String filters) throws Exception {
    return cluster.get("clusters?" + filters).findValuesAsText("id");
  }

  private void assertRefused(String resource, int status, String cause) throws Exception {
    cluster.assertRefused(cluster.secret, "GET " + resource, "", status, cause);
  }
}
