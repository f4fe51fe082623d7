package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deeds d1, d2 and d3 are a cluster under each of two rules. */
@SideBySide
class RuleVerdictsTest {
  private static final String PAIR = "office_a=a&id_a=d1&office_b=b&id_b=d2";
  private static final String OTHER_PAIR = "office_a=a&id_a=d1&office_b=c&id_b=d3";
  private static final Rule ALL = rule("all", "*", "0.8");

  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
    runUnder(ALL, rule("deeds", "deed", "0.8"));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aVerdictIsOfOneRuleAndOutlastsChangesToAnother() throws Exception {
    cluster.assertRefused(
        cluster.secret,
        "PUT verdicts?run=1&" + PAIR,
        "{'finding':'duplicate'}",
        400,
        "[all, deeds]");
    cluster.call(cluster.secret, "PUT verdicts?run=1&rule=all&" + PAIR, "{'finding':'duplicate'}");
    cluster.call(cluster.secret, "POST verdicts?run=1&rule=deeds", "{'finding':'distinct'}");

    assertThat(finding(1, "all")).isEqualTo("duplicate");
    assertThat(finding(1, "deeds")).isEmpty();
    assertThat(rulesOfClusters("verdict=distinct")).containsExactly("deeds");

    runUnder(rule("owners", "owner", "0.5"), ALL);
    assertThat(finding(2, "all")).isEqualTo("duplicate");
    assertThat(rulesOfClusters("show=new")).containsExactly("owners");
    assertThat(cluster.get("summary").path("pairs_by_rule"))
        .hasToString("{\"owners\":1,\"all\":4}");

    cluster.put("a", "d1", "deed", "Meier " + AuditedCluster.DEED);
    runUnder(ALL, rule("deeds", "deed", "0.7"));
    assertThat(finding(3, "all")).isEqualTo("duplicate");
    assertThat(rulesOfClusters("verdict=distinct"))
        .as("its tokens are back")
        .containsExactly("deeds");
  }

  @Test
  void verdictsThatDifferAreSetAsideIfNothingTellsWhichRuleBecameWhich() throws Exception {
    judge(1, "all", PAIR, "duplicate");
    judge(1, "deeds", PAIR, "distinct");
    judge(1, "all", OTHER_PAIR, "duplicate");
    judge(1, "deeds", OTHER_PAIR, "unsure");
    cluster.call(cluster.secret, "DELETE verdicts?run=1&rule=deeds&" + OTHER_PAIR, "");
    cluster.runUnder("[{'name':'one','fields':['text']}, {'name':'two','fields':['text','kind']}]");

    for (String rule : List.of("one", "two")) {
      assertThat(
              cluster.get("verdicts?run=2&rule=" + rule + "&" + PAIR).path("pending").asBoolean())
          .isTrue();
      assertThat(finding(2, rule, OTHER_PAIR)).isEqualTo("duplicate");
    }
    assertThat(cluster.get("findings").findValuesAsText("id")).containsOnly("d1", "d3");
    judge(2, "one", PAIR, "unsure");
    assertThat(finding(2, "one")).isEqualTo("unsure");
    assertThat(finding(2, "two")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "[{'name':'one','fields':['text']}]",
        "[{'name':'one','where':{'kind':['deed']}}]"
      })
  void twoRulesThatComeBackHaveTheirOwnVerdictsAgain(String meanwhile) throws Exception {
    judge(1, "all", PAIR, "duplicate");
    judge(1, "deeds", PAIR, "distinct");
    judge(1, "deeds", OTHER_PAIR, "unsure");
    cluster.runUnder(meanwhile);
    runUnder(ALL, rule("deeds", "deed", "0.8"));

    for (long run : List.of(1L, 3L)) {
      assertThat(finding(run, "all")).isEqualTo("duplicate");
      assertThat(finding(run, "deeds")).isEqualTo("distinct");
      assertThat(finding(run, "all", OTHER_PAIR)).isEmpty();
      assertThat(finding(run, "deeds", OTHER_PAIR)).isEqualTo("unsure");
    }
  }

  @Test
  void aRuleThatReturnsByNameAfterAPauseShowsItsOwnVerdict() throws Exception {
    judge(1, "deeds", PAIR, "duplicate");
    runUnder(ALL);
    judge(2, "all", PAIR, "distinct");
    runUnder(rule("renamed", "*", "0.8"), rule("deeds", "deed", "0.8"));

    assertThat(finding(3, "deeds")).isEqualTo("duplicate");
  }

  @Test
  void aRuleThatReturnsWithItsSettingsAfterAPauseGoesByItsOwnVerdict() throws Exception {
    judge(1, "deeds", PAIR, "distinct");
    runUnder(ALL);
    judge(2, "all", PAIR, "duplicate");
    runUnder(rule("back", "deed", "0.8"));
    assertThat(finding(3, "back")).isEqualTo("distinct");

    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @Test
  void aRenamedRuleKeepsItsVerdictAgainstThatOfOneThatEndsBesideIt() throws Exception {
    judge(1, "all", PAIR, "duplicate");
    judge(1, "deeds", PAIR, "distinct");
    judge(1, "deeds", OTHER_PAIR, "unsure");
    runUnder(rule("renamed", "*", "0.8"));

    assertThat(finding(2, "renamed")).isEqualTo("duplicate");
    assertThat(finding(2, "renamed", OTHER_PAIR)).isEqualTo("unsure");
  }

  @Test
  void anInterimResultNamesEachPairsRule() throws Exception {
    cluster.put("b", "d4", "deed", AuditedCluster.DEED + "Meier");
    cluster.awaitInterimWithout("d", 11);

    assertThat(cluster.send(cluster.secret, "GET pairs?interim=true", "").body().lines())
        .filteredOn(line -> line.startsWith("a,d1,b,d4,"))
        .map(line -> line.substring(line.lastIndexOf(',') + 1))
        .containsExactlyInAnyOrder("all", "deeds");
  }

  private void judge(long run, String rule, String pair, String finding) throws Exception {
    cluster.call(
        cluster.secret,
        "PUT verdicts?run=" + run + "&rule=" + rule + "&" + pair,
        "{'finding':'" + finding + "'}");
  }

  private String finding(long run, String rule) throws Exception {
    return finding(run, rule, PAIR);
  }

  private String finding(long run, String rule, String pair) throws Exception {
    return cluster
        .get("verdicts?run=" + run + "&rule=" + rule + "&" + pair)
        .at("/verdict/finding")
        .asText();
  }

  private List<String> rulesOfClusters(String filter) throws Exception {
    return cluster
        .get("clusters?" + filter)
        .path("items")
        .valueStream()
        .map(it -> it.path("rule").asText())
        .toList();
  }

  private void runUnder(Rule... rules) throws Exception {
    TestCluster.persistently(
        () -> cluster.nodes.control("a").changeSettings(old -> old.withRules(List.of(rules))));
    cluster.nodes.completeRun("a");
  }

  private static Rule rule(String name, String kind, String threshold) {
    return new Rule(
        name,
        Map.of("kind", List.of(kind)),
        Map.of(),
        null,
        null,
        Threshold.parse(threshold),
        null);
  }
}
