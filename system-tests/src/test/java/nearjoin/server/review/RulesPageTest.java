package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.common.json.Json;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run with rules, in a real browser against real nodes. */
class RulesPageTest {
  private static final String RULES =
      """
      [{'name': 'deeds', 'where': {'kind': ['deed']}, 'fields': ['text'], 'threshold': '%s'},
       {'name': 'spelling', 'except': {'kind': ['<b>']}, 'tokeniser': 'qgram:3', 'threshold': '0.6'}]
      """;

  private AuditedCluster cluster;
  private Browser browser;
  private Path downloads;

  @Test
  void anAuditorWorksRuleByRule(@TempDir Path folder) throws Exception {
    downloads = Files.createDirectory(folder.resolve("downloads"));
    try (Browser opened = new Browser(downloads);
        AuditedCluster started = new AuditedCluster(folder, false)) {
      browser = opened;
      cluster = started;
      cluster.runUnder(RULES.formatted("0.8"));
      seesTheRulesAndFiltersByOne();
      judgesAPairUnderAllRules();
      exportsNameTheRule();
      learnsWhyAPairIsGone();
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void otherColumnsStandSideBySideByRole(@TempDir Path folder) throws Exception {
    try (Browser opened = new Browser(folder);
        AuditedCluster started = new AuditedCluster(folder, false)) {
      started.put(
          "a", Json.bytes(Map.of("id", "p", "first", "Ada", "last", "Meier", "dob", "19770517")));
      started.put(
          "b", Json.bytes(Map.of("id", "p", "x", "MEYER, ADA (17 May 1977)", "name", "<b>")));
      started.runUnder(
          """
          [{'name': 'r', 'roles': ['name'], 'same': ['birth_year'], 'threshold': '0.3'}], 'columns': [
            {'offices': ['a'], 'roles': {'name': ['first', 'last'], 'birth_date': ['dob']}},
            {'offices': ['b'], 'roles': {'name': ['x'], 'birth_date': ['x']}}]
          """);
      opened.open(started.url + "/review#credential=" + started.secret);
      opened.awaitText(".card.rules", "words · name · same birth_year");
      opened.awaitText("#fraction", "1 / 3");

      assertThat(opened.texts(".comparison tbody tr"))
          .map(it -> it.replaceAll("[\\s≠]", ""))
          .containsExactly(
              "nameAdaMeierfromcolumnsfirst,lastMEYER,ADAfromcolumnx",
              "birthyear(mustagree)1977fromcolumndob1977fromcolumnx",
              "birthdate(notcounted)19770517fromcolumndob17May1977fromcolumnx",
              "name(notcounted)<b>");
      assertThat(opened.texts("td mark")).containsExactly("Meier", "MEYER");
      assertThat(opened.complaints()).isEmpty();

      opened.click("#tab-exports");
      opened.find("#fields").sendKeys("birth_date");
      opened.click(".offer:has(#fields) button");
      opened.awaitText(".offer .failed", "not their roles");
    }
  }

  private void seesTheRulesAndFiltersByOne() throws Exception {
    browser.open(cluster.url + "/review#credential=" + cluster.secret);
    browser.awaitText("#clusters h2", "3 clusters");
    assertThat(browser.texts(".card.rules > div"))
        .containsExactly(
            "deeds 3 pairs · from 0.8 · words · text · where kind is deed",
            "spelling 4 pairs · from 0.6 · qgram:3 · all fields · except where kind is <b>");
    assertThat(browser.texts("#clusters .badge.rule"))
        .containsExactlyInAnyOrder("deeds", "spelling", "spelling");

    browser.click("#rule option[value=deeds]");
    browser.awaitText("#clusters h2", "1 cluster");
    browser.awaitText(".other-rules", "Under spelling: a pair, at 1.0000.");
    assertThat(browser.texts(".partners .row")).hasSize(2);
  }

  private void judgesAPairUnderAllRules() throws Exception {
    // The same cluster was on show before the filter, with links that lack it.
    browser.click(".partners .row:nth-of-type(2)[href*='rule=deeds']");
    browser.awaitText("#fraction", "11 / 13");
    browser.click("#pair-verdict input[value=duplicate]");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");

    String pair = "verdicts?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2&rule=";
    assertThat(cluster.get(pair + "deeds").at("/verdict/finding").asText()).isEqualTo("duplicate");
    assertThat(cluster.get(pair + "spelling").at("/verdict/finding").asText())
        .isEqualTo("duplicate");
  }

  private void exportsNameTheRule() throws Exception {
    browser.click("nav a[href*=exports]");
    browser.click(".offer:nth-of-type(3) button:last-child");
    Path file = downloads.resolve("nearjoin-run-1-worklist-deeds.jsonl");
    TestCluster.await("the file arrives", () -> Files.exists(file) && Files.size(file) > 0);
    JsonNode row = Json.MAPPER.readTree(Files.readAllLines(file).getFirst());
    assertThat(row.path("rule").asText()).isEqualTo("deeds");
    assertThat(row.path("definition").asText())
        .contains("\"kind\":[\"deed\"]", "\"tokeniser\":\"words\"");

    for (String content : List.of("verdicts", "findings")) {
      assertThat(export(content).lines().skip(1))
          .isNotEmpty()
          .allMatch(it -> it.endsWith(",\"deeds\""));
    }
  }

  private void learnsWhyAPairIsGone() throws Exception {
    cluster.delete("d", "007");
    cluster.runUnder(RULES.formatted("0.9"));

    browser.open(
        cluster.url
            + "/review#run=2&view=compare&one_office=a&one_id=d1&other_office=b&other_id=d2");
    browser.awaitText(
        ".comparison", "They were a pair under deeds in run 1. Since then, their rule was changed");
    browser.click(".other-rules a");
    browser.awaitText(
        ".comparison", "No pair under deeds. They score 0.8462, and the threshold is 0.9.");
    assertThat(browser.texts("td mark")).containsExactly("Meier", "Meyer");

    assertThat(export("gone").lines().skip(1).map(it -> it.replaceAll(".*[0-9],", "")))
        .containsExactlyInAnyOrder(
            "\"deeds\",\"rule_changed\"", "\"deeds\",\"rule_changed\"", "\"spelling\",\"deleted\"");
    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
    assertThat(
            cluster
                .get("comparison?office_a=a&id_a=d1&office_b=d&id_b=alone")
                .at("/rules/0/why_not")
                .asText())
        .isEqualTo("The rule does not cover d alone.");
  }

  private String export(String content) throws Exception {
    return cluster.send(cluster.secret, "GET exports?content=" + content, "").body();
  }
}
