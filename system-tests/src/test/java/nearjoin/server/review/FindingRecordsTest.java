package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The ways to a record: by a key, by its id, and from a finding. */
class FindingRecordsTest extends PageScenario {
  @Test
  void eachLeadsWhereTheAuditorExpects() throws Exception {
    filePairs("efghi");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=sale&verdict=none");
    previousGoesBackToWhatWasJustJudged();
    escapeGivesTheKeysBack();
    aMistypedIdIsToldFromARecordWithoutDuplicates();
    compareFindsAnIdWithoutItsSpaces();
    aReopenedFindingShowsItsRecordsAndLeadsToItsCluster();
    findingsAreExportedInBothFormats();
  }

  private void previousGoesBackToWhatWasJustJudged() throws Exception {
    List<String> keys = letters("nddpp");
    List<String> shown = letters("efghgf");
    for (int at = 0; at < keys.size(); at++) {
      awaitPair(shown.get(at));
      browser.press(keys.get(at));
    }
    awaitPair("f");
  }

  private void escapeGivesTheKeysBack() throws Exception {
    browser.find("#pair-note").sendKeys("twins", Keys.ENTER, Keys.ESCAPE);
    browser.press("n");
    awaitPair("h");
    TestCluster.await(
        "it is saved", () -> cluster.get(pair("f")).at("/verdict/note").asText().equals("twins"));
  }

  private void aMistypedIdIsToldFromARecordWithoutDuplicates() throws Exception {
    browser.find("#find").sendKeys("alone ", Keys.ENTER);
    browser.awaitText("#clusters .notice", "is at d, and has no duplicate in run 1");
    go("run=1&find=aloen");
    browser.awaitText("#clusters .notice", "No office has a record with this id");
    String limited = cluster.add(Credential.of("lea", Role.AUDITOR, List.of("b"), null));
    assertThat(cluster.call(limited, "GET lookup?id=alone&ask=offices", "").path("notice").asText())
        .startsWith("None of your offices");
    cluster.nodes.stop("d");
    go("run=1&find=alone");
    browser.awaitText("#clusters .notice", "is not known. These offices cannot tell now: d.");
    cluster.nodes.up();
  }

  private void compareFindsAnIdWithoutItsSpaces() throws Exception {
    go("run=1&view=compare&one_office=a&other_office=b");
    browser.find("#one-id").sendKeys("i ");
    browser.find("#other-id").sendKeys(" i", Keys.ENTER);
    awaitPair("i");
    browser.click("#pair-distinct");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
    assertThat(history(pair("i"))).containsExactly("distinct");
  }

  private void aReopenedFindingShowsItsRecordsAndLeadsToItsCluster() throws Exception {
    cluster.call(colleague, "POST verdicts?run=1&kind=deed", "{'finding':'duplicate'}");
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");
    TestCluster.await(
        "it has lapsed",
        () ->
            cluster.send(cluster.secret, "GET findings?state=reopened", "").body().contains("d2"));
    go("run=2&view=findings&state=reopened&office=b");
    awaitPair("b d2", "a d1");
    browser.activate("#its-cluster");
    browser.awaitText("#cluster h2", "Cluster " + numberOf("d2"));
  }

  private void findingsAreExportedInBothFormats() throws Exception {
    go("run=2&view=findings&state=reopened");
    browser.click(".filters .export button:last-child");
    assertThat(downloaded("nearjoin-run-2-findings-reopened.jsonl")).hasSize(2);
    browser.activate("#tab-exports");
    browser.click("#export-state option[value=fixed]");
    browser.click(".offer:last-of-type button");
    assertThat(downloaded("nearjoin-run-2-findings-fixed.csv").get(1)).startsWith("\"c\",\"d3\",");
  }

  private List<String> downloaded(String name) throws Exception {
    Path file = downloads.resolve(name);
    TestCluster.await(name + " arrives", () -> Files.exists(file) && Files.size(file) > 0);
    return Files.readAllLines(file);
  }
}
