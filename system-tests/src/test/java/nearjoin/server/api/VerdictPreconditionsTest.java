package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.SideBySide;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write names what its author saw, and is refused if that has changed. */
@SideBySide
class VerdictPreconditionsTest {
  private static final String DUPLICATE = "{'finding':'duplicate'}";
  private static final String TO_ADA = "{'assignee':'ada'}";

  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
    cluster.putPairs(6);
    cluster.nodes.completeRun("a");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void afterAnErasureNoOldNumberReachesAnotherCluster() throws Exception {
    String admin = cluster.add(new Credential("root", Role.ADMIN, null));
    call("PUT verdicts?run=1&cluster=5", DUPLICATE);
    JsonNode before = cluster.get("clusters?kind=parcel");
    String old = "&digest=" + before.path("digest").asText();
    String id = idOf(4);
    cluster.erase("a", idOf(3));
    assertThat(idOf(3)).isEqualTo(id);

    // Number 4 now has the very verdict that is sent, which must not pass for a repeated write.
    for (String subject : List.of("run=1&cluster=3", "run=1&cluster=4")) {
      assertRefused("PUT verdicts?revision=0&" + subject, DUPLICATE, 409);
      assertRefused("PUT verdicts?" + subject, DUPLICATE, 409);
      assertRefused("DELETE verdicts?revision=0&" + subject, "", 409);
      assertRefused("PUT assignments?" + subject, TO_ADA, 409);
      assertRefused("PUT assignments?" + subject + old, TO_ADA, 404);
      cluster.assertRefused(admin, "DELETE notes?" + subject, "", 409, "renumber");
    }
    assertRefused("GET clusters?run=1&from=4" + old, "", 404);
    assertRefused("POST verdicts?run=1&from=4", DUPLICATE, 409);
    assertRefused("POST verdicts?run=1&revision=" + before.path("revision"), DUPLICATE, 409);
    assertThat(total("verdict=duplicate")).isOne();
    assertThat(total("assignee=ada")).isZero();

    call(
        "PUT verdicts?run=1&revision=0&office_a=a&office_b=b&id_a=" + id + "&id_b=" + id,
        DUPLICATE);
    String fresh = "PUT verdicts?run=1&cluster=5&revision=" + revisionOf(5);
    JsonNode saved = call(fresh, DUPLICATE);
    assertThat(call(fresh, DUPLICATE).path("revision")).isEqualTo(saved.path("revision"));
    assertThat(saved.path("revision").asLong()).isEqualTo(revisionOf(5)).isLessThan(1L << 53);
    String now = "&digest=" + cluster.get("clusters").path("digest").asText();
    call("PUT assignments?run=1&cluster=5" + now, TO_ADA);
    assertThat(total("verdict=duplicate")).isEqualTo(3);

    String unjudged = "PUT verdicts?run=1&cluster=6&revision=" + revisionOf(6);
    cluster.erase("a", idOf(3));
    assertRefused(unjudged, DUPLICATE, 409);
  }

  @Test
  void oneVerdictForAListReachesNoClusterThatTheListDidNotShowOpen() throws Exception {
    call("PUT assignments?run=1&cluster=1", TO_ADA);
    String mine = asListed("assignee=ada");
    call("PUT assignments?run=1&cluster=2", TO_ADA);
    cluster.assertRefused(cluster.secret, mine, DUPLICATE, 409, "list has changed");

    call("PUT verdicts?run=1&cluster=3", "{'finding':'distinct'}");
    List<String> withAndWithoutIt = List.of(asListed("min_size=2"), asListed("verdict=none"));
    call("DELETE verdicts?run=1&cluster=3", "");
    for (String all : withAndWithoutIt) {
      cluster.assertRefused(cluster.secret, all, DUPLICATE, 409, "list has changed");
    }
    assertThat(total("verdict=duplicate")).isZero();

    // Neither its own earlier steps nor a colleague's verdict stop it.
    String open = asListed("verdict=none");
    call("PUT verdicts?run=1&cluster=8", "{'finding':'distinct'}");
    assertThat(call(open + "&limit=3", DUPLICATE).path("next_from").asInt()).isEqualTo(4);
    assertThat(call(open + "&from=4", DUPLICATE).path("saved").asInt()).isEqualTo(4);
    assertThat(total("verdict=distinct")).isOne();
  }

  @Test
  void aListIsHandedOverAndSaysWhatWasBeyondTheUser() throws Exception {
    String bo = cluster.add(Credential.of("bo", Role.AUDITOR, List.of("b"), null));
    call("POST verdicts?run=1", "{'assignee':'bo'}");
    assertThat(cluster.call(bo, asListed("assignee=bo"), TO_ADA).toString())
        .contains("\"saved\":6,\"beyond_scope\":1");

    call("PUT assignments?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2", TO_ADA);
    assertThat(cluster.export("content=worklist&kind=deed").body().lines())
        .filteredOn(row -> row.contains("\"ada\""))
        .singleElement()
        .asString()
        .contains("d1", "d2");
  }

  private String asListed(String filters) throws Exception {
    JsonNode revision = cluster.get("clusters?" + filters).path("revision");
    return "POST verdicts?run=1&" + filters + "&revision=" + revision;
  }

  private String idOf(int number) throws Exception {
    return cluster.get("clusters/" + number).at("/summary/first/id").asText();
  }

  private long revisionOf(int number) throws Exception {
    return cluster.get("clusters/" + number).at("/summary/revision").asLong();
  }

  private int total(String filters) throws Exception {
    return cluster.get("clusters?" + filters).path("total").asInt();
  }

  private JsonNode call(String call, String body) throws Exception {
    return cluster.call(cluster.secret, call, body);
  }

  private void assertRefused(String call, String body, int status) throws Exception {
    cluster.assertRefused(cluster.secret, call, body, status, "renumber");
  }
}
