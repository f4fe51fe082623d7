package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.Test;

/** Marks and words that an auditor could take for something else. */
class PageWordingTest extends PageScenario {
  @Test
  void onlyAFieldThatDisagreesIsMarkedAmongThoseThatMustAgree() throws Exception {
    cluster.put("a", Json.bytes(Map.of("id", "p", "town", "ZÜRICH", "born", "1953")));
    cluster.put("b", Json.bytes(Map.of("id", "p", "town", "Zürich", "born", "1954")));
    cluster.runUnder("[{'name': 'r', 'same': ['town', 'born']}]");
    signInAt(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "view=compare&one_office=a&one_id=p&other_office=b&other_id=p");
    awaitPair("p");
    assertThat(browser.texts("tbody th"))
        .containsExactlyInAnyOrder("town (must agree)", "born (must agree)≠");
  }

  @Test
  void aGrownClustersHistoryHasItsEarlierNotes_whichAnAdminCanErase() throws Exception {
    cluster.nodes.completeRun("a");
    cluster.call(
        colleague, "POST verdicts?run=1&kind=deed", "{'finding':'duplicate','note':'one sale'}");
    cluster.put("d", "d4", "deed", AuditedCluster.DEED + "Meier");
    cluster.nodes.completeRun("a");
    signInAt(cluster.add(new Credential("root", Role.ADMIN, null)), "run=2&kind=deed");
    browser.activate("#cluster-verdict summary");
    browser.awaitText("#cluster-verdict .history", "Before it grew, for 3 of its records");
    assertThat(browser.texts("#cluster-verdict .history").getFirst())
        .contains("one sale", "Erase notes");
  }

  @Test
  void aSearchKeepsItsShape_andDoesNotTakeANameForAnId() throws Exception {
    file("e", "عقد", "a", "b");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "find=e");
    browser.awaitText("#found-0 bdi", "عقد");

    go("find=" + "w".repeat(190));
    browser.awaitText("#clusters .notice", "If you meant an id:");
    browser.awaitText("#clusters .notice", "only in records that are in a pair");
    assertThat(browser.isWiderThanItsWindow()).isFalse();
  }

  @Test
  void aLimitedAuditorIsToldWhoseRecordsWereSearched() throws Exception {
    cluster.nodes.completeRun("a");

    signInAt(
        cluster.add(Credential.of("al", Role.AUDITOR, List.of("a"), null)), "run=1&find=Meyer");

    browser.awaitText("#view", "No pair has a record of your offices with “Meyer”");
  }
}
