package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.store.VerdictStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records are paired by their birth date under one rule, and by their postcode under another. */
@SideBySide
class RuleVerdictsTest {
  private static final String BORN = "{'name':'born','same':['born'],'fields':['name']}";
  private static final String ZIP = "{'name':'zip','same':['zip'],'fields':['name']}";
  private static final String BOTH = "[" + BORN + "," + ZIP + "]";
  private static final String PAIR = "office_a=a&id_a=r&office_b=b&id_b=r";

  private AuditedCluster cluster;
  private long run;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
    put("a", "1950", "10001");
    put("b", "1950", "10001");
    runUnder(BOTH);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aPairHasOneVerdictAndOneRevisionUnderAllRules() throws Exception {
    JsonNode first = judge("rule=zip&" + PAIR, "distinct");
    assertThat(findings(PAIR)).containsOnly("distinct");
    assertThat(cluster.get("clusters?verdict=none").path("items")).isEmpty();
    cluster.assertRefused(
        cluster.secret,
        "PUT " + verdicts("rule=born&revision=0&" + PAIR),
        body("duplicate"),
        409,
        "changed");

    judge("revision=" + first.path("revision") + "&" + PAIR, "duplicate");
    runUnder(BOTH);
    assertThat(findings(PAIR)).containsOnly("duplicate");
    assertThat(cluster.get("entities").path("total").asInt()).isOne();

    cluster.call(cluster.secret, "DELETE " + verdicts("rule=zip&" + PAIR), "");
    assertThat(findings(PAIR)).containsOnly("");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void judgeAllLeavesOutWhatAnotherRuleHasJudged(boolean asACluster) throws Exception {
    if (asACluster) {
      put("c", "1950", "20002");
      runUnder(BOTH);
    }
    judge(clusterUnder("born"), "distinct");

    assertThat(judgeAll("rule=zip", "duplicate").path("saved").asInt()).isZero();
    assertThat(cluster.get("findings").path("items")).isEmpty();
  }

  @Test
  void everyCountIsOfRecords() throws Exception {
    put("c", "1950", "20002");
    runUnder(BOTH);
    assertThat(cluster.get("progress").findValuesAsText("open"))
        .containsExactly("1", "1", "1", "0");
    for (JsonNode found :
        List.of(
            cluster.get("lookup?id=r"),
            cluster.call(cluster.secret, "POST search", "{'words':'Roe'}"))) {
      assertThat(found.path("total").asInt()).isEqualTo(3);
      assertThat(found.findValuesAsText("partners")).containsOnly("2");
    }
    assertThat(cluster.get("partners?office=a&id=r").findValuesAsText("office"))
        .containsExactlyInAnyOrder("b", "c");

    judgeAll("", "duplicate");
    assertThat(cluster.get("findings").findValuesAsText("office")).containsExactly("a", "b", "c");
    assertThat(cluster.export("content=findings&rule=zip&format=jsonl").body()).hasLineCount(2);
    cluster.delete("a", "r");
    runUnder(BOTH);
    assertThat(cluster.get("findings?state=fixed").findValuesAsText("office")).containsExactly("a");
  }

  @Test
  void judgeAllAndTheExportHaveAPairOnce() throws Exception {
    assertThat(judgeAll("", "duplicate").path("saved").asInt()).isOne();

    assertThat(cluster.export("content=verdicts&format=jsonl").body()).hasLineCount(1);
    assertThat(cluster.export("content=verdicts&format=jsonl&rule=zip").body()).hasLineCount(1);
  }

  /** The new rule makes one cluster of two pairs that different rules have found. */
  @ParameterizedTest
  @ValueSource(strings = {"duplicate", "distinct"})
  void aRuleThatFindsOnlyKnownPairsAddsNoWork(String finding) throws Exception {
    cluster.put("a", json("'name':'Ada Roe','born':'1950','zip':'1','tags':'x y'"));
    cluster.put("b", json("'name':'Ada Roe','born':'1950','zip':'2','tags':'y z'"));
    cluster.put("c", json("'name':'Ada Roe','born':'1960','zip':'2','tags':'z w'"));
    runUnder(BOTH);
    judgeAll("", finding);
    JsonNode before = cluster.get("progress").path("offices");

    runUnder("[" + BORN + "," + ZIP + ",{'name':'tags','fields':['tags'],'threshold':'0.3'}]");

    assertThat(cluster.get("clusters?rule=tags").at("/items/0/all_pairs").asText())
        .isEqualTo(finding);
    assertThat(cluster.get("clusters?verdict=none").path("items")).isEmpty();
    assertThat(cluster.get("progress").path("offices")).isEqualTo(before);
    assertThat(before.findValuesAsText("open")).containsOnly("0");
  }

  @Test
  void aVerdictLapsesUnderAllRulesOnceOneOfThemReadsOtherWords() throws Exception {
    judge(PAIR, "duplicate");
    put("a", "1950", "20002");
    put("b", "1950", "20002");
    runUnder(BOTH);

    assertThat(findings(PAIR)).containsOnly("");
    assertThat(cluster.get("findings?state=reopened").path("total").asInt()).isEqualTo(2);
  }

  @Test
  void itHoldsWhileTheRulesThatStillPairItsRecordsReadTheJudgedWords() throws Exception {
    judge(PAIR, "duplicate");
    put("a", "1960", "10001");
    runUnder(BOTH);

    assertThat(cluster.get("findings").findValuesAsText("rule")).containsExactly("zip", "zip");
    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @Test
  void anEditIsNoFixWhileARuleThatHadPairedTheRecordsIsLeftOut() throws Exception {
    judge(PAIR, "duplicate");
    put("a", "1960", "10001");
    runUnder("[" + BORN + "]");

    assertThat(cluster.get("findings?state=unpaired").findValuesAsText("cause"))
        .containsExactly("settings_changed", "settings_changed");
  }

  @Test
  void aClusterCannotBeConfirmedAgainstADistinctOneOfAnotherRule() throws Exception {
    put("c", "1950", "20002");
    put("d", "1960", "10001");
    runUnder(BOTH);
    judge(clusterUnder("born"), "distinct");

    cluster.assertRefused(
        cluster.secret,
        "PUT " + verdicts(clusterUnder("zip")),
        body("duplicate"),
        409,
        "judged distinct");
    assertThat(findings(PAIR)).containsOnly("distinct");

    judge(PAIR, "duplicate");
    assertThat(findings(PAIR)).containsOnly("duplicate");
  }

  @ParameterizedTest
  @CsvSource({"DISTINCT, DUPLICATE, 0", "DUPLICATE, DISTINCT, 0", "UNSURE, DUPLICATE, 1"})
  void earlierVerdictsThatDisagreeAreInConflictUntilAnAuditorJudgesAgain(
      Verdict.Finding born, Verdict.Finding zip, int entities) throws Exception {
    saveAsTheLastRelease("born", born);
    saveAsTheLastRelease("zip", zip);
    runUnder(BOTH);

    JsonNode state = cluster.get(verdicts(PAIR));
    assertThat(state.path("conflict")).hasSize(2);
    assertThat(state.path("history")).hasSize(2);
    assertThat(cluster.get("clusters?verdict=conflict").path("items")).hasSize(2);
    assertThat(cluster.export("content=verdicts").body())
        .containsIgnoringCase("conflict_" + born)
        .containsIgnoringCase("conflict_" + zip);
    assertThat(cluster.get("findings").path("items")).isEmpty();
    assertThat(cluster.get("entities").path("total").asInt()).isEqualTo(entities);
    assertThat(judgeAll("", "duplicate").path("saved").asInt()).isZero();

    judge(PAIR, "duplicate");
    assertThat(cluster.get("clusters?verdict=conflict").path("items")).isEmpty();
    assertThat(cluster.get("findings").path("items")).hasSize(2);
  }

  /** The rule of postcodes has a pair of the other's three records, or another three. */
  @ParameterizedTest
  @CsvSource({
    "DISTINCT, DUPLICATE, false",
    "DUPLICATE, DISTINCT, false",
    "DISTINCT, DUPLICATE, true",
    "DUPLICATE, DISTINCT, true"
  })
  void soAreThoseOnClustersThatShareAPair(Verdict.Finding born, Verdict.Finding zip, boolean three)
      throws Exception {
    put("c", "1950", "20002");
    if (three) {
      put("d", "1960", "10001");
    }
    runUnder(BOTH);
    saveAsTheLastRelease("born", born);
    saveAsTheLastRelease("zip", zip);

    String confirmed = born == Verdict.Finding.DUPLICATE ? "born" : "zip";
    assertThat(cluster.get(verdicts(clusterUnder(confirmed))).path("conflict")).hasSize(2);
    assertThat(cluster.get("clusters?verdict=conflict").findValuesAsText("rule"))
        .contains(confirmed);
    assertThat(cluster.get("findings").path("items")).isEmpty();

    cluster.call(
        cluster.secret,
        "DELETE " + verdicts(clusterUnder(confirmed.equals("zip") ? "born" : "zip")),
        "");
    assertThat(cluster.get("findings").findValuesAsText("office")).contains("a", "b");
  }

  @Test
  void earlierVerdictsThatAgreeAreOne() throws Exception {
    saveAsTheLastRelease("born", Verdict.Finding.DUPLICATE);
    assertThat(findings(PAIR)).containsOnly("duplicate");
    saveAsTheLastRelease("zip", Verdict.Finding.DUPLICATE);
    assertThat(cluster.get("findings").path("items")).hasSize(2);

    cluster.call(cluster.secret, "DELETE " + verdicts(PAIR), "");
    cluster.delete("a", "r");
    runUnder(BOTH);
    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"born, false", "zip, true"})
  void anEarlierCorrectionUnderANewNameReplacesOnlyThatRulesVerdict(String rule, boolean conflict)
      throws Exception {
    saveAsTheLastRelease("born", Verdict.Finding.DUPLICATE);
    runUnder(
        BOTH.replace("'name':'born'", "'name':'born2'").replace("'name':'zip'", "'name':'zip2'"));
    saveAsTheLastRelease(rule + "2", Verdict.Finding.DISTINCT);

    assertThat(cluster.get(verdicts(PAIR)).has("conflict")).isEqualTo(conflict);
    assertThat(cluster.get("findings").path("items")).isEmpty();
  }

  @Test
  void anInterimResultNamesEachPairsRule() throws Exception {
    put("c", "1950", "10001");
    cluster.awaitInterimWithout("d", 6);

    assertThat(cluster.send(cluster.secret, "GET pairs?interim=true", "").body().lines())
        .filteredOn(line -> line.startsWith("a,r,c,r,"))
        .map(line -> line.substring(line.lastIndexOf(',') + 1))
        .containsExactlyInAnyOrder("born", "zip");
  }

  /** On a rule's only cluster, and about it under that rule alone. */
  private void saveAsTheLastRelease(String rule, Verdict.Finding finding) throws Exception {
    PinnedResult pinned = cluster.nodes.node("a").openResult(OptionalLong.empty());
    int number = cluster.get("clusters?rule=" + rule).at("/items/0/cluster").asInt();
    Occurrence subject =
        new RunSubjects(pinned.report(), pinned.result())
            .occurrence(pinned.result().clusters().get(number).records());
    Verdict old = new Verdict(finding, "", rule, Instant.EPOCH, run, null);
    Fact[] facts = subject.size() == 2 ? new Fact[] {new Fact.OnAClusterOfTwo()} : new Fact[0];
    VerdictEvent event =
        VerdictEvent.on(subject, VerdictEvent.Kind.GIVEN, old.by(), old.at(), old, facts);
    VerdictStore store = cluster.nodes.control("a").verdicts();
    TestCluster.await("it is saved", () -> store.append(store.view(), run, List.of(event)) == 1);
  }

  private JsonNode judge(String subject, String finding) throws Exception {
    return cluster.call(cluster.secret, "PUT " + verdicts(subject), body(finding));
  }

  private JsonNode judgeAll(String filter, String finding) throws Exception {
    return cluster.call(
        cluster.secret,
        "POST verdicts?run=" + run + (filter.isEmpty() ? "" : "&" + filter),
        body(finding));
  }

  /** What counts for a pair under each rule. */
  private List<String> findings(String pair) throws Exception {
    List<String> all = new ArrayList<>();
    for (String rule : List.of("born", "zip")) {
      JsonNode state = cluster.get(verdicts("rule=" + rule + "&" + pair));
      all.add(
          (state.has("inherited") ? state.path("inherited") : state)
              .at("/verdict/finding")
              .asText());
    }
    return all;
  }

  private String clusterUnder(String rule) throws Exception {
    return "cluster=" + cluster.get("clusters?rule=" + rule).at("/items/0/cluster");
  }

  private String verdicts(String subject) {
    return "verdicts?run=" + run + "&" + subject;
  }

  private void runUnder(String rules) throws Exception {
    cluster.runUnder(rules);
    run = cluster.get("summary").path("run").asLong();
  }

  private void put(String office, String born, String zip) throws InterruptedException {
    cluster.put(office, json("'name':'Ada Roe','born':'%s','zip':'%s'".formatted(born, zip)));
  }

  private static byte[] json(String fields) {
    return ("{'id':'r'," + fields + "}").replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  private static String body(String finding) {
    return "{'finding':'" + finding + "'}";
  }
}
