package nearjoin.server.api.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.OptionalLong;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.tokens.Rule;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.review.PairName;
import nearjoin.server.review.Review;
import nearjoin.server.review.VerdictSubject;
import nearjoin.verdicts.model.Verdict;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class VerdictEndpointsTest {
  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private static final String PAIR = "office_a=b&id_a=d2&office_b=a&id_b=d1";
  private static final String DUPLICATE = "{'finding':'duplicate','note':'=refiled'}";
  private static final String DISTINCT = "{'finding':'distinct'}";

  @Test
  void verdictsSurviveARestartAndCarryOverUntilARecordChanges() throws Exception {
    String digest = cluster.get("summary").path("digest").asText();
    call("PUT verdicts?run=1&cluster=1", DUPLICATE);
    call("PUT verdicts?run=1&" + PAIR, DUPLICATE);
    assertThat(cluster.get("summary").path("digest").asText()).isEqualTo(digest);

    cluster.put("d", "alone", "parcel", "Still nothing like it");
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("clusters").at("/items/0/verdict/by").asText()).isEqualTo("ada");
    assertThat(cluster.get("clusters?show=unreviewed").findValuesAsText("cluster"))
        .containsOnly("2");
    assertThat(cluster.get("clusters?show=new").path("total").asInt()).isZero();

    cluster.put("c", "d3", "deed", AuditedCluster.DEED + "Maier");
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("clusters?show=new").at("/items/0/verdict").isNull()).isTrue();
    assertThat(cluster.get("clusters?run=2").at("/items/0/verdict/finding").asText())
        .isEqualTo("duplicate");
    assertThat(cluster.get("comparison?" + PAIR).at("/verdict/note").asText())
        .isEqualTo("=refiled");
    assertThat(cluster.export("content=verdicts").body().lines())
        .hasSize(2)
        .last()
        .asString()
        .contains("\"'=refiled\"");

    cluster.nodes.stop("a");
    cluster.nodes.up();
    Review after =
        TestCluster.persistently(
            () ->
                Review.of(
                    cluster.nodes.node("a").openResult(OptionalLong.empty()),
                    cluster.nodes.control("a"),
                    new Credential("ada", Role.AUDITOR, null)));
    assertThat(
            VerdictSubject.ofPair(after, new PairName("a", "d1", "b", "d2", Rule.NONE))
                .state()
                .verdict()
                .finding())
        .isEqualTo(Verdict.Finding.DUPLICATE);
  }

  @Test
  void aStaleFormNeitherReplacesNorWithdrawsANewerVerdict() throws Exception {
    String bo = cluster.add(new Credential("bo", Role.AUDITOR, null));
    String seen =
        "verdicts?run=1&cluster=2&revision=" + cluster.get("clusters").at("/items/1/revision");
    long newer = cluster.call(bo, "PUT " + seen, DISTINCT).path("revision").asLong();

    assertRefused("PUT " + seen, DUPLICATE, 409, "SUPERSEDED");
    assertRefused("DELETE " + seen, "", 409, "SUPERSEDED");
    call("PUT verdicts?run=1&cluster=2&revision=" + newer, DUPLICATE);
    assertThat(cluster.get("verdicts?run=1&cluster=2").path("history").findValuesAsText("finding"))
        .containsExactlyInAnyOrder("distinct", "duplicate");
  }

  @Test
  void pagingSkipsNothingThatMovedUpAndOneVerdictCoversASelection() throws Exception {
    cluster.putPairs(6);
    cluster.nodes.completeRun("a");
    String open = "clusters?kind=parcel&verdict=none&limit=2";
    JsonNode first = cluster.get(open);
    call("PUT verdicts?run=2&cluster=1", DISTINCT);
    call("PUT verdicts?run=2&cluster=2", DISTINCT);
    assertThat(cluster.get(open + "&from=" + first.path("next_from")).findValuesAsText("id"))
        .containsExactly("p2", "p3");

    call("PUT assignments?run=2&cluster=3", "{'assignee':'ada'}");
    assertThat(call("POST verdicts?run=2&kind=parcel&limit=3", DUPLICATE).toString())
        .isEqualTo("{\"saved\":1,\"next_from\":4}");
    assertThat(call("POST verdicts?run=2&kind=parcel&from=4", DUPLICATE).toString())
        .isEqualTo("{\"saved\":3,\"next_from\":null}");
    assertThat(total("verdict=distinct")).isEqualTo(2);
    assertThat(total("verdict=duplicate")).isEqualTo(4);
    assertThat(total("verdict=none")).isEqualTo(2);
    assertThat(total("assignee=ada")).isEqualTo(1);
  }

  @Test
  void anAssignmentAndAVerdictLeaveEachOtherAlone() throws Exception {
    String bo = cluster.add(new Credential("bo", Role.AUDITOR, null));
    assertThat(call("POST verdicts?run=1&min_size=3", "{'assignee':'bo'}").path("saved").asInt())
        .isOne();
    assertThat(total("assignee=bo&verdict=none")).isOne();
    cluster.call(bo, "PUT verdicts?run=1&cluster=1", DUPLICATE);
    assertThat(total("assignee=bo&verdict=duplicate")).isOne();
    assertThat(
            call("PUT assignments?run=1&cluster=1", "{'assignee':'ada'}")
                .at("/verdict/by")
                .asText())
        .isEqualTo("bo");
    assertThat(call("DELETE verdicts?run=1&cluster=1", "").path("assignee").asText())
        .isEqualTo("ada");
  }

  @Test
  void anAdminErasesNotesEvenAfterThePairIsGone() throws Exception {
    String admin = cluster.add(new Credential("root", Role.ADMIN, null));
    call("PUT verdicts?run=1&" + PAIR, DUPLICATE);
    cluster.put("b", "d2", "deed", "Corrected");
    cluster.nodes.completeRun("a");

    assertRefused("DELETE notes?" + PAIR, "", 403, "may not");
    cluster.assertRefused(admin, "DELETE notes?" + PAIR + "0", "", 404, "never had");
    cluster.call(admin, "DELETE notes?" + PAIR, "");
    assertThat(cluster.get("verdicts?run=1&" + PAIR).toString())
        .contains("duplicate")
        .doesNotContain("refiled");
  }

  @Test
  void badRequestsAreRefusedWithTheirCause() throws Exception {
    assertRefused("PUT verdicts?cluster=1", DUPLICATE, 400, "needs 'run'");
    assertRefused("PUT verdicts?run=1&cluster=3", DUPLICATE, 404, "2 clusters");
    assertRefused("PUT verdicts?run=1&cluster=1&" + PAIR, DUPLICATE, 400, "does not go with");
    assertRefused("PUT verdicts?run=1&cluster=1", "{'finding':'maybe'}", 400, "finding");
    assertRefused(
        "PUT verdicts?run=1&cluster=1",
        "{'finding':'unsure','note':'" + "x".repeat(1001) + "'}",
        413,
        "1000 characters");
    assertRefused("PUT assignments?run=1&cluster=1", "{'assignee':'Ada'}", 404, "No auditor");
    assertRefused("POST verdicts?run=1&min_percnt=99", DUPLICATE, 400, "min_percnt");
    assertThat(total("verdict=none")).isEqualTo(2);
  }

  private int total(String filters) throws Exception {
    return cluster.get("clusters?" + filters).path("total").asInt();
  }

  private JsonNode call(String call, String body) throws Exception {
    return cluster.call(cluster.secret, call, body);
  }

  private void assertRefused(String call, String body, int status, String cause) throws Exception {
    cluster.assertRefused(cluster.secret, call, body, status, cause);
  }
}
