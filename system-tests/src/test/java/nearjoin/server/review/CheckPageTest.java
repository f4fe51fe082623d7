package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.store.Position;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A checker, in a real browser and over the API, against real nodes. */
class CheckPageTest {
  private static final String CHECK = "POST offices/a/checks";
  private static final String FREE_NAME = ".check-fields input:nth-last-child(2)";

  @Test
  void aCheckerSeesPartnersAndWhatIsMissing(@TempDir Path folder) throws Exception {
    try (Browser browser = new Browser(folder);
        AuditedCluster cluster = new AuditedCluster(folder)) {
      browser.open(
          cluster.url
              + "/review#credential="
              + cluster.add(new Credential("desk", Role.CHECKER, "a")));
      browser.find(".check-fields input:last-child").sendKeys(AuditedCluster.DEED + "Meier");
      browser.click("#check");
      browser.awaitText("#check-answer", "Name the field of each value.");
      browser.find(FREE_NAME).sendKeys("text");
      browser.find("#check-json").sendKeys("{\"id\": 7, \"kind\": \"deed\"}");
      browser.click("#check");
      browser.awaitText("#check-answer h2", "3 partners");
      assertThat(browser.texts("#check-answer .id")).containsExactly("d1", "d3", "d2");
      browser.find("#check-json").click();
      browser.revisit();
      assertThat(browser.focused().getDomAttribute("id")).isEqualTo("check-json");

      cluster.nodes.stop("c");
      browser.click("#check");
      browser.awaitText("#check-answer h2", "2 partners so far: the answer is not whole");
      browser.awaitText("#check-answer .notice", "Partners in c may be missing.");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void aRecordThatNoRuleComparesIsNotSaidToHaveNoPartner(@TempDir Path folder) throws Exception {
    try (Browser browser = new Browser(folder);
        AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.runUnder(
          """
          [{'name': 'deeds', 'where': {'kind': ['deed']}},
           {'name': 'born', 'same': ['birth_date']},
           {'name': 'owners', 'fields': ['owner']}]
          """);
      String desk = cluster.add(new Credential("desk", Role.CHECKER, "a"));
      browser.open(cluster.url + "/review#credential=" + desk);
      browser.find("[aria-label=text]").sendKeys(AuditedCluster.DEED + "Meier\n");
      browser.awaitText("#check-answer h2", "No rule could compare this record");
      assertThat(browser.texts("#check-answer .notice"))
          .containsExactlyInAnyOrder(
              "Not compared under deeds. The rule selects records by kind, and leaves this one out.",
              "Not compared under born. The rule needs a real value in birth_date.",
              "Not compared under owners. The record has no word in owner.");
      assertThat(
              cluster.call(desk, CHECK, "{'id': 'n', 'text': 'Meier'}").findValuesAsText("whole"))
          .containsExactly("false", "false");

      browser.find("#check-json").sendKeys("{\"kind\": \"deed\"}");
      browser.click("#check");
      browser.awaitText("#check-answer h2", "3 partners");
      assertThat(browser.texts("#check-answer h2"))
          .containsExactly("3 partners under 1 of 3 rules");
      assertThat(browser.texts("#check-answer .notice")).hasSize(2);
    }
  }

  @Test
  void theFormOffersTheOfficesFieldsAndShowsEachPartnerOnce(@TempDir Path folder) throws Exception {
    try (Browser browser = new Browser(folder);
        AuditedCluster cluster = new AuditedCluster(folder, false)) {
      cluster.runUnder(
          """
          [{'name': 'words', 'fields': ['text']},
           {'name': 'spelling', 'fields': ['text'], 'tokeniser': 'qgram:3'},
           {'name': 'kinds', 'same': ['kind'], 'fields': ['text']}]
          """);
      String desk = cluster.add(new Credential("desk", Role.CHECKER, "a"));
      browser.open(cluster.url + "/review#credential=" + desk);
      browser.find("[aria-label=text]").sendKeys(AuditedCluster.DEED + "Meier");
      browser.find(FREE_NAME).sendKeys("sort\tdeed\n");
      browser.awaitText("#check-answer h2", "3 partners so far: the answer is not whole");
      assertThat(browser.texts("#check-answer .notice"))
          .contains("a has no field “sort”.")
          .anyMatch(it -> it.contains("under kinds") && it.contains("lacks 'kind'"));

      browser.find(".check-fields input:last-child").clear();
      browser.find("[aria-label=kind]").sendKeys("deed\n");
      browser.awaitText("#check-answer tbody", "kinds");
      assertThat(browser.texts("#check-answer h2")).containsExactly("3 partners");
      assertThat(browser.texts("#check-answer .id")).containsExactly("d1", "d3", "d2");
      assertThat(browser.texts("#check-answer tbody tr").getFirst()).contains("words", "spelling");
      assertThat(browser.complaints()).isEmpty();
    }
  }

  @Test
  void aCheckerIsToldInPlainWordsAndWithinTheWindow(@TempDir Path folder) throws Exception {
    try (Browser browser = new Browser(folder);
        AuditedCluster cluster = new AuditedCluster(folder)) {
      browser.showOnly(1366, 450);
      String signIn = cluster.url + "/review#credential=";
      browser.open(signIn + "unknown");
      browser.awaitText(".sign-in .failed", "mistyped");
      browser.awaitText(".sign-in .failed", "clerks sign in at a voter");

      browser.open(signIn + cluster.add(new Credential("far", Role.CHECKER, "b")));
      browser.awaitText(".check", "open this page at the node of b");
      assertThat(browser.texts("form")).isEmpty();

      browser.open(signIn + cluster.add(new Credential("desk", Role.CHECKER, "a")));
      browser.find("#check-json").sendKeys("{\"text\": \"Meier\"");
      browser.click("#check");
      browser.awaitText("#check-answer", "Copy one whole record again");
      browser.find("#check-json").sendKeys("}");
      browser.find("[aria-label=text]").sendKeys("\n");
      browser.awaitText("#check-answer h2", "No partner");
      assertThat(browser.isInView("#check-answer h2")).isTrue();
    }
  }

  @Test
  void onlyTheOfficesCheckersMayCheckAndEachCallIsInTheTrail(@TempDir Path folder)
      throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder, false)) {
      String desk = cluster.add(new Credential("desk", Role.CHECKER, "a"));
      String record = "{'id': 'n', 'kind': 'parcel', 'text': 'Nothing is like this'}\n";
      cluster.assertRefused(desk, CHECK, record, 404, "needs a run");
      cluster.nodes.completeRun("a");
      for (String other :
          List.of(
              cluster.secret,
              cluster.writerSecret,
              cluster.add(new Credential("far", Role.CHECKER, "b")))) {
        cluster.assertRefused(other, CHECK, record, 403, "may not");
      }
      cluster.assertRefused(desk, "GET clusters", "", 403, "may not");
      cluster.assertRefused(desk, CHECK, record + "\n{'text': 1}", 400, "Line 3");
      cluster.assertRefused(desk, CHECK, record.repeat(101), 413, "at most 100");

      Position before = cluster.nodes.node("a").position();
      assertThat(cluster.call(desk, CHECK, record).at("/answers/0/partners/0/id").asText())
          .isEqualTo("alone");
      assertThat(cluster.nodes.node("a").position()).isEqualTo(before);
      assertThat(cluster.trail.getLast().by()).isEqualTo("desk");
      assertThat(cluster.trail.getLast().read()).isEqualTo(Map.of("d", List.of("alone")));
      assertThat(cluster.trail.toString()).doesNotContain("Nothing");
    }
  }
}
