package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;

/** What is on show follows an office's return, and an erasure. */
class StalePageTest extends PageScenario {
  @Test
  void aPairIsFetchedAgainOnceItsOfficeIsBack_andGoesWhenItIsErased() throws Exception {
    cluster.nodes.completeRun("a");
    cluster.nodes.stop("d");
    signInAt(cluster.secret, "run=1&kind=owner");
    browser.awaitText(".comparison .notice", "d is down");
    cluster.nodes.up();
    browser.activate("#clusters .row");
    browser.awaitText("tbody td:last-child", "owner");

    cluster.erase("d", "007");
    browser.revisit();
    browser.awaitText("#view", "An erasure has changed run 1");
  }

  @Test
  void aClerksFindingGoesWhenItIsErased() throws Exception {
    cluster.nodes.completeRun("a");
    cluster.call(colleague, "POST verdicts?run=1&kind=owner", "{'finding':'duplicate'}");
    signInAt(cluster.add(new Credential("cleo", Role.CLERK, "a")), "");
    browser.awaitText("thead", "007");
    cluster.erase("d", "007");
    browser.revisit();
    TestCluster.await("it is gone", () -> !browser.texts("#view").getFirst().contains("007"));
  }

  @Test
  void anUnpairedRecordGoesWhenItIsErased() throws Exception {
    cluster.nodes.completeRun("a");
    signInAt(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "view=compare&one_office=a&one_id=d1&other_office=d&other_id=alone");
    browser.awaitText("tbody", "Nothing is like this");
    cluster.erase("d", "alone");
    cluster.nodes.completeRun("a");
    browser.revisit();
    browser.awaitText(".news", "Run 2");
    browser.awaitText("#view", "may have been erased");
    assertThat(browser.texts("#view").getFirst()).doesNotContain("Nothing is like this");
  }

  @Test
  void soDoesItsIdInACheckersAnswer() throws Exception {
    cluster.nodes.completeRun("a");
    signInAt(cluster.add(new Credential("desk", Role.CHECKER, "a")), "");
    browser.find("#check-json").sendKeys("{\"text\": \"parcel Nothing is like this\"}");
    browser.click("#check");
    browser.awaitText("#check-answer", "alone");

    cluster.erase("d", "alone");
    browser.revisit();

    browser.awaitText("#check-answer", "may have been erased");
    assertThat(browser.texts("#view").getFirst()).doesNotContain("alone");
  }
}
