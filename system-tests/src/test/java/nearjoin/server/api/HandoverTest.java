package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Before there are rules, Ada confirms the pair of d1 and d2, and doubts their cluster of three.
 */
@SideBySide
class HandoverTest {
  private static final String PAIR = "office_a=a&id_a=d1&office_b=b&id_b=d2";

  private static final String TWO_RULES = "[{'name':'all'}, {'name':'texts','fields':['text']}]";

  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
    cluster.call(
        cluster.secret, "PUT verdicts?run=1&" + PAIR, "{'finding':'duplicate','note':'Same seal'}");
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", "{'finding':'unsure'}");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void verdictsOutlastTheFirstRulesAndARenamingAndCanStillBeFixed() throws Exception {
    cluster.runUnder("[{'name':'all'}, {'name':'texts','fields':['text']}]");
    assertThat(verdict(2, "all").path("note").asText()).isEqualTo("Same seal");
    assertThat(verdict(2, "texts").path("by").asText()).isEqualTo("ada");
    assertThat(cluster.get("clusters?verdict=unsure").path("total").asInt()).isEqualTo(2);

    judge(2, "texts", "unsure");
    judge(2, "all", "distinct");
    judge(2, "texts", "duplicate");
    cluster.runUnder("[{'name':'deeds','fields':['text']}]");
    assertThat(finding(3, "deeds")).isEqualTo("duplicate");
    assertThat(finding(2, "all")).isEqualTo("duplicate");

    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("findings?state=fixed").path("items")).hasSize(2);
  }

  @Test
  void aConfirmationThatWasReplacedUnderOneOfTwoRulesIsNeverFixed() throws Exception {
    cluster.runUnder("[{'name':'all'}, {'name':'texts','fields':['text']}]");
    judge(2, "all", "distinct");
    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @Test
  void aWithdrawalOutlastsTheRuleThatItNamed() throws Exception {
    cluster.runUnder(TWO_RULES);
    cluster.call(cluster.secret, "DELETE verdicts?run=2&rule=all&" + PAIR, "");
    cluster.runUnder("[{'name':'renamed','fields':['text']}]");

    assertThat(finding(3, "renamed")).isEmpty();
  }

  @Test
  void theNewestVerdictCountsWhicheverRuleIsLeft() throws Exception {
    cluster.runUnder(TWO_RULES);
    judge(2, "texts", "duplicate");
    judge(2, "all", "distinct");
    cluster.runUnder("[{'name':'renamed','fields':['text']}]");
    assertThat(finding(3, "renamed")).isEqualTo("distinct");
    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @Test
  void aPairIsExceptedFromItsClusterUnderAllRules() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", "{'finding':'duplicate'}");
    cluster.call(cluster.secret, "DELETE verdicts?run=1&" + PAIR, "");
    cluster.runUnder(TWO_RULES);
    judge(2, "all", "distinct");
    cluster.call(
        cluster.secret,
        "PUT verdicts?run=2&rule=all&office_a=a&id_a=d1&office_b=c&id_b=d3",
        "{'finding':'distinct'}");
    cluster.delete("a", "d1");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
    assertThat(cluster.get("findings?state=reopened").findValuesAsText("id"))
        .containsExactly("d2", "d3");
  }

  @Test
  void aCorrectionOnTheRunBeforeARenamingCountsUnderTheNewName() throws Exception {
    cluster.runUnder("[{'name':'one'}]");
    cluster.call(
        cluster.secret, "PUT verdicts?run=1&" + PAIR, "{'finding':'distinct','note':'Late'}");

    assertThat(finding(2, "one")).isEqualTo("distinct");
  }

  @Test
  void aVerdictPassesToNewRulesOnlyIfAllThatPairItsRecordsReadTheJudgedTokens() throws Exception {
    cluster.put("a", "d1", "transfer", AuditedCluster.DEED + "Meier");

    cluster.runUnder("[{'name':'all','threshold':'0.6'}, {'name':'texts','fields':['text']}]");
    assertThat(finding(2, "texts")).isEmpty();
    assertThat(finding(2, "all")).isEmpty();

    cluster.runUnder("[{'name':'texts','fields':['text']}]");
    assertThat(finding(3, "texts")).isEqualTo("duplicate");
  }

  @Test
  void aVerdictHoldsUnderMoreFieldsThoughOneOfThemChangedMeanwhile() throws Exception {
    cluster.runUnder("[{'name':'one','fields':['text']}]");
    cluster.call(cluster.secret, "DELETE verdicts?run=2&" + PAIR, "");
    judge(2, "one", "unsure");
    cluster.put("a", "d1", "transfer", AuditedCluster.DEED + "Meier");
    cluster.nodes.completeRun("a");
    cluster.put("a", "d1", "deed", AuditedCluster.DEED + "Meier");
    cluster.runUnder("[{'name':'one'}]");

    TestCluster.await("it is carried", () -> finding(4, "one").equals("unsure"));
  }

  @Test
  void aNameThatReturnsTakesTheNewerVerdictAndSoDoesARuleBesideIt() throws Exception {
    cluster.runUnder("[{'name':'one'}]");
    cluster.runUnder("[{'name':'two'}]");
    judge(3, "two", "distinct");
    cluster.runUnder("[{'name':'one'}]");
    assertThat(finding(4, "one")).isEqualTo("distinct");

    cluster.runUnder("[{'name':'one'}, {'name':'three'}]");
    assertThat(finding(5, "three")).isEqualTo("distinct");
  }

  @Test
  void erasingANoteReachesTheOneThatItWasCopiedFrom() throws Exception {
    cluster.runUnder("[{'name':'all'}]");
    assertThat(verdict(2, "all").path("note").asText()).isEqualTo("Same seal");

    cluster.call(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "DELETE notes?run=2&rule=all&" + PAIR,
        "");

    assertThat(cluster.get("verdicts?run=1&" + PAIR).toString())
        .contains("duplicate")
        .doesNotContain("seal");
  }

  private void judge(long run, String rule, String finding) throws Exception {
    cluster.call(cluster.secret, "PUT " + pair(run, rule), "{'finding':'" + finding + "'}");
  }

  private String finding(long run, String rule) throws Exception {
    return verdict(run, rule).path("finding").asText();
  }

  private JsonNode verdict(long run, String rule) throws Exception {
    return cluster.get(pair(run, rule)).path("verdict");
  }

  private static String pair(long run, String rule) {
    return "verdicts?run=" + run + "&rule=" + rule + "&" + PAIR;
  }
}
