package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.log.Settings;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.entities.EntityGraphs;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entities, their feed and links, as an integrator and an auditor meet them. */
class EntityApiTest {
  private static final String LINK = "links?office_a=d&id_a=alone&office_b=c&id_b=d3";

  private AuditedCluster cluster;
  private String deeds;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
    deeds = cluster.get("entities?office=b&id=d2").at("/items/0/entity").asText();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aLinkCountsFromTheNextRunOnAndWhileBothRecordsExist() throws Exception {
    HttpResponse<String> export = cluster.send(cluster.secret, "GET exports?content=entities", "");
    assertThat(export.body().replace("\"", "").lines())
        .hasSize(6)
        .contains("\uFEFFentity,office,id", deeds + ",b,d2")
        .anyMatch(it -> it.contains("'=1+1"));
    String cursor = export.headers().firstValue("Nearjoin-Cursor").orElseThrow();

    assertThat(call("PUT " + LINK, "{'note': 'Same lot'}").path("state").asText())
        .isEqualTo("waiting");
    assertThat(cluster.get("entities/" + deeds).path("size").asInt()).isEqualTo(3);
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("entities/" + deeds).at("/links/0/note").asText()).isEqualTo("Same lot");
    assertThat(cluster.get("entities/" + deeds + "?run=1").path("size").asInt()).isEqualTo(3);
    cluster.delete("d", "alone");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("links?office=d&id=alone").at("/items/0/state").asText())
        .isEqualTo("dormant");
    JsonNode changes = cluster.get("changes?after=" + cursor).path("items");
    assertThat(changes.findValuesAsText("kind")).containsExactly("joined", "left");
    assertThat(changes.findValuesAsText("entity")).containsOnly(deeds);
    assertThat(changes.findValuesAsText("id")).containsOnly("alone");
    assertThat(cluster.get("changes?run=2").findValuesAsText("kind")).containsExactly("joined");
    assertThat(cluster.get("changes?after=1").path("items")).isEqualTo(changes);
    assertThat(cluster.get("changes?after=0").findValuesAsText("kind"))
        .containsExactly("created", "created", "joined", "left");
    assertThat(cluster.get("changes?after=3").path("items")).isEmpty();
    assertThat(call("DELETE " + LINK, "").path("withdrawn").asBoolean()).isTrue();
    assertThat(call("DELETE " + LINK, "").path("withdrawn").asBoolean()).isFalse();
  }

  @Test
  void aSecondLinkLosesNoNote() throws Exception {
    String bea = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("d"), null));
    JsonNode first = call("PUT " + LINK, "{'note': 'Same lot'}");

    assertThat(call("PUT " + LINK, "{}")).isEqualTo(first);
    assertThat(cluster.call(bea, "PUT " + LINK, "{}")).isEqualTo(first);
    cluster.assertRefused(bea, "PUT " + LINK, "{'note': 'Mine'}", 409, "already linked");
    assertThat(cluster.get("links").path("items")).containsExactly(first);
    assertThat(call("PUT " + LINK, "{'note': 'Lot 4'}").path("note").asText()).isEqualTo("Lot 4");
  }

  @Test
  void ofTwoFirstLinksAtOnceOneIsRefused() throws Exception {
    String bea = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("c", "d"), null));
    for (int round = 0; round < 10; round++) {
      var other = new FutureTask<>(() -> cluster.send(bea, "PUT " + LINK, "{'note': 'Other'}"));
      Thread.startVirtualThread(other);
      int one = cluster.send(cluster.secret, "PUT " + LINK, "{'note': 'One'}").statusCode();

      assertThat(List.of(one, other.get().statusCode())).containsExactlyInAnyOrder(200, 409);
      assertThat(cluster.get("links").findValuesAsText("note"))
          .containsExactly(one == 200 ? "One" : "Other");
      call("DELETE " + LINK, "");
    }
  }

  @Test
  void aLimitedAuditorsFeedGivesTheirExport() throws Exception {
    String bea = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("b"), null));

    assertThat(cluster.call(bea, "GET changes?after=0", "").findValuesAsText("id"))
        .containsExactly("d2");
    assertThat(cluster.send(bea, "GET exports?content=entities&format=jsonl", "").body().lines())
        .singleElement()
        .asString()
        .contains("\"d2\"");
  }

  @Test
  void aLimitedAuditorSeesOnlyWhatTheirPairsAndLinksShow() throws Exception {
    call("PUT " + LINK, "{}");
    call("PUT verdicts?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2", "{'finding': 'distinct'}");
    cluster.nodes.completeRun("a");
    String ofD = cluster.add(Credential.of("dee", Role.AUDITOR, List.of("d"), null));
    String ofB = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("b"), null));

    assertThat(cluster.get("entities/" + deeds).at("/conflicts/0/path").findValuesAsText("id"))
        .containsExactly("d1", "d3", "d2");
    assertThat(cluster.get("entities?conflict=true").findValuesAsText("entity"))
        .containsExactly(deeds);
    for (String read :
        List.of("entities", "entities/" + deeds, "exports?content=entities", "changes", "links")) {
      assertThat(cluster.send(ofD, "GET " + read, "").body())
          .as(read)
          .contains("alone")
          .doesNotContain("\"d1\"", "\"d2\"", ",d1", ",d2", "\"conflict\":true");
    }
    assertThat(cluster.call(ofD, "GET entities?min_size=3", "").path("total").asInt()).isZero();
    assertThat(cluster.call(ofB, "GET entities?conflict=true", "").path("total").asInt()).isZero();
    assertThat(cluster.call(ofB, "GET changes?run=1", "").findValuesAsText("id"))
        .containsExactly("d2");
    assertThat(cluster.call(ofB, "GET links", "").path("total").asInt()).isZero();
    String owners = cluster.get("entities?office=d&id=007").at("/items/0/entity").asText();
    for (String refused :
        List.of(
            "GET entities/" + owners,
            "GET entities?office=d&id=alone",
            "PUT " + LINK,
            "DELETE " + LINK)) {
      cluster.assertRefused(
          ofB, refused, refused.startsWith("PUT") ? "{}" : "", 403, "limited to b");
    }
  }

  @Test
  void aLimitedAuditorLinksOnlyToRecordsThatTheySee() throws Exception {
    String ofB = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("b"), null));
    String put = "PUT links?office_a=b&id_a=d2&office_b=%s&id_b=%s";

    for (String id : List.of("alone", "007", "nobody")) {
      cluster.assertRefused(ofB, put.formatted("d", id), "{}", 403, "limited to b");
    }
    assertThat(cluster.send(ofB, put.formatted("a", "d1"), "{}").statusCode()).isEqualTo(200);

    cluster.put("b", "own", "parcel", "Like no other");
    call("PUT links?office_a=b&id_a=own&office_b=d&id_b=alone", "{}");
    assertThat(cluster.send(ofB, put.formatted("d", "alone"), "{}").statusCode()).isEqualTo(200);
    assertThat(cluster.send(ofB, put.formatted("b", "own"), "{}").statusCode()).isEqualTo(200);
  }

  @Test
  void norDoesAComparisonTellThemOfAnyOther() throws Exception {
    String ofB = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("b"), null));
    String compare = "GET comparison?office_a=b&id_a=d2&office_b=%s&id_b=%s";

    for (String id : List.of("alone", "%20alone", "007", "nobody")) {
      cluster.assertRefused(ofB, compare.formatted("d", id), "", 403, "limited to b");
      assertThat(cluster.send(ofB, compare.formatted("d", id), "").body())
          .isEqualTo(cluster.send(ofB, compare.formatted("d", "never"), "").body());
    }

    cluster.call(ofB, compare.formatted("a", "%20d1"), "");
    call("PUT links?office_a=b&id_a=d2&office_b=d&id_b=007", "{}");
    assertThat(cluster.call(ofB, compare.formatted("d", "007"), "").toString())
        .doesNotContain("onerror");
  }

  @Test
  void aPairOfAnyKeptRunShowsThemARecord() throws Exception {
    String ofB = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("b"), null));
    cluster.put("b", "d2", "deed", "Like no other");
    cluster.nodes.completeRun("a");
    cluster.nodes.completeRun("a");
    String both = "?office_a=b&id_a=d2&office_b=a&id_b=d1";

    assertThat(cluster.call(ofB, "GET comparison" + both, "").has("why_not")).isTrue();
    assertThat(cluster.call(ofB, "PUT links" + both, "{}").path("by").asText()).isEqualTo("bea");
  }

  @Test
  void aReaderIsToldOnlyOnceItHasMissedChanges() throws Exception {
    cluster
        .nodes
        .control("a")
        .changeSettings(old -> new Settings(old.match(), null, 2, old.deadlineSeconds()));
    String changes = "GET changes?after=" + cluster.get("entities").path("cursor").asText();
    for (int night = 0; night < 5; night++) {
      cluster.nodes.completeRun("a");
    }
    cluster.delete("d", "007");
    cluster.nodes.completeRun("a");
    JsonNode ended = call(changes, "").at("/items/0");
    assertThat(ended.path("kind").asText()).isEqualTo("ended");

    for (int night = 0; night < 3; night++) {
      cluster.nodes.completeRun("a");
    }

    cluster.assertRefused(cluster.secret, changes, "", 410, "CURSOR_EXPIRED");
    for (int run : new int[] {0, 1, 99}) {
      cluster.assertRefused(cluster.secret, "GET changes?after=" + run, "", 410, "CURSOR_EXPIRED");
    }
    assertThat(cluster.get("entities/" + ended.path("entity").asText()).path("state").asText())
        .isEqualTo("ended");
    assertThat(cluster.get("entities").findValuesAsText("entity")).containsExactly(deeds);
  }

  @Test
  void aConflictKeepsItsPathWhenAnotherOfItsRecordsIsErased() throws Exception {
    for (String id : List.of("d4", "d5")) {
      cluster.put("d", id, "deed", AuditedCluster.DEED + "Meier");
    }
    call("PUT verdicts?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2", "{'finding': 'distinct'}");
    cluster.nodes.completeRun("a");
    String limited = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("a", "b"), null));

    for (String id : List.of("d4", "d5")) {
      cluster.erase("d", id);
      for (String user : List.of(cluster.secret, limited)) {
        assertThat(
                cluster
                    .call(user, "GET entities/" + deeds, "")
                    .at("/conflicts/0/path")
                    .findValuesAsText("id"))
            .containsExactly("d1", "d3", "d2");
      }
    }
    cluster.erase("c", "d3");
    assertThat(cluster.get("entities?conflict=true").path("items")).isEmpty();
  }

  @Test
  void anErasedRecordTiesNothingToALimitedAuditorsOwn() throws Exception {
    call("PUT links?office_a=b&id_a=d2&office_b=d&id_b=alone", "{}");
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");
    cluster.erase("b", "d2");

    String ofA = cluster.add(Credential.of("al", Role.AUDITOR, List.of("a"), null));
    assertThat(cluster.call(ofA, "GET entities", "").findValuesAsText("id"))
        .contains("d1")
        .doesNotContain("alone");
  }

  @Test
  void aLimitedAuditorLearnsOnlyOfTheEndOfTheirOwnEntities() throws Exception {
    cluster.delete("b", "d2");
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");

    String ofB = cluster.add(Credential.of("bea", Role.AUDITOR, List.of("b"), null));
    String ofD = cluster.add(Credential.of("dee", Role.AUDITOR, List.of("d"), null));
    assertThat(cluster.call(ofB, "GET entities/" + deeds, "").path("state").asText())
        .isEqualTo("ended");
    cluster.assertRefused(ofD, "GET entities/" + deeds, "", 403, "limited to d");
  }

  @Test
  void aLinkWaitsForARunThatIsNewerThanItsRecord() throws Exception {
    long run = cluster.awaitInterimWithout("d", 4);
    cluster.put("b", "late", "parcel", "Written after the cutoff");
    call("PUT links?office_a=a&id_a=d1&office_b=b&id_b=late", "{}");
    cluster.nodes.up();
    TestCluster.await(
        "the run is complete", () -> cluster.get("entities").path("run").asLong() == run);
    assertThat(cluster.get("links").findValuesAsText("state")).containsExactly("waiting");

    cluster.delete("b", "late");
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("links").findValuesAsText("state")).containsExactly("dormant");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureSparesTheLinkOfANewerRecord(boolean takenIn) throws Exception {
    call("PUT links?office_a=b&id_a=d2&office_b=d&id_b=alone", "{'note': 'old'}");
    var rest = cluster.nodes.control("a").eraser().begin("d", "alone", "root");
    cluster.put("d", "alone", "parcel", "Another record");
    call("PUT " + LINK, "{'note': 'new'}");
    if (takenIn) {
      cluster.nodes.completeRun("a");
    }

    assertThat(rest.make().complete()).isTrue();
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("links").findValuesAsText("note")).containsExactly("new");
    assertThat(cluster.get("entities/" + deeds).path("size").asInt()).isEqualTo(4);
  }

  @Test
  void aLargeGraphIsRefusedWhileAnotherIsOnTheHeap() throws Exception {
    EntityStore store = cluster.nodes.control("a").entities();
    try (EntityGraphs.Room first = store.room()) {
      first.growTo(Runtime.getRuntime().maxMemory() / 2);
      var second =
          new FutureTask<>(() -> store.room().growTo(Runtime.getRuntime().maxMemory() / 2), "");
      Thread.startVirtualThread(second);

      assertThat(cluster.get("entities/" + deeds).path("size").asInt()).isEqualTo(3);
      assertThatThrownBy(second::get).hasMessageContaining("busy with other large entities");
    }
  }

  @Test
  void mistakesAreNamed() throws Exception {
    String ada = cluster.secret;
    cluster.assertRefused(ada, "GET entities/7", "", 400, "looks like");
    cluster.assertRefused(ada, "GET entities/" + deeds + "9", "", 404, "has issued");
    cluster.assertRefused(ada, "GET entities?id=d1", "", 400, "office");
    cluster.assertRefused(ada, "GET exports?content=entities&only=new", "", 400, "only");
    cluster.assertRefused(ada, "PUT " + LINK + "x", "{}", 404, "c has no record 'd3x'");
    cluster.assertRefused(
        ada, "PUT links?office_a=a&id_a=d1&office_b=a&id_b=d1", "{}", 400, "two different");
    cluster.assertRefused(cluster.writerSecret, "GET changes", "", 403, "NOT_ALLOWED");
    cluster.awaitInterimWithout("d", 4);
    cluster.assertRefused(ada, "GET entities?interim=true", "", 404, "Only a complete run");
    cluster.assertRefused(ada, "PUT " + LINK, "{}", 503, "Nothing was linked");
  }

  private JsonNode call(String call, String body) throws Exception {
    return cluster.call(cluster.secret, call, body);
  }
}
