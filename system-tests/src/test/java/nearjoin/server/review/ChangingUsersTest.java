package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** A clerk's page over several runs, and one tab that passes from user to user. */
class ChangingUsersTest extends PageScenario {
  @Test
  void eachUserStaysOnOneRunAndSeesNothingOfTheLast() throws Exception {
    filePairs("efghijklmnopqr");
    file(" v", "gift", "a", "b");
    String clerk = cluster.add(new Credential("cleo", Role.CLERK, "b"));
    aClerkSeesTheFirstRunAndStaysOnIt(clerk);
    linksLeadWhereTheySay();
    backShowsNothingOfTheLastUser();
  }

  private void aClerkSeesTheFirstRunAndStaysOnIt(String clerk) throws Exception {
    signInAt(clerk, "");
    browser.awaitText("#view", "No run is complete yet");
    cluster.nodes.completeRun("a");
    browser.revisit();
    browser.awaitText("#findings", "as of run 1");
    cluster.call(colleague, "POST verdicts?run=1&kind=sale", "{'finding':'duplicate'}");
    browser.reload();
    browser.awaitText("#findings", "14 findings · as of run 1");

    // The cluster of three deeds loses one, and b's still matches another.
    cluster.call(colleague, "POST verdicts?run=1&kind=deed", "{'finding':'duplicate'}");
    browser.activate("#finding-1");
    browser.awaitText("#findings", "15 findings");
    assertThat(browser.texts("#findings .row[aria-current=true] .id")).containsExactly("f");
    cluster.delete("c", "d3");
    for (String id : letters("efghijklm")) {
      cluster.delete("b", id);
    }
    cluster.nodes.completeRun("a");
    browser.revisit();
    browser.awaitText(".news", "Run 2 is newer");
    browser.activate("#findings_from-Next");
    browser.awaitText("#findings", "13–15 of 15");
    browser.activate(".news a");
    browser.awaitText("#findings", "5 findings · as of run 2");
    browser.activate("#reopened");
    browser.awaitText("#cluster", "These records still match");
    assertThat(browser.texts("#findings .id")).containsExactly("d2");

    go("interim=2-0123456789ab");
    browser.awaitText(".news", "This interim result has ended");
    go("run=9");
    browser.awaitText("#view a", "Open the latest complete run");
  }

  private void linksLeadWhereTheySay() throws Exception {
    signInAt(colleague, "run=2&view=charts&kind=gift&verdict=unsure");
    browser.activate(".searchable a[href$='office=b']");
    browser.awaitText("#clusters h2", total("office=b") + " clusters");

    browser.activate("#tab-compare");
    browser.click("#one-office option[value=a]");
    browser.click("#other-office option[value=b]");
    browser.find("#one-id").sendKeys(" v");
    browser.find("#other-id").sendKeys(" v", Keys.ENTER);
    awaitPair(" v");
  }

  private void backShowsNothingOfTheLastUser() throws Exception {
    String limited = cluster.add(Credential.of("dora", Role.AUDITOR, List.of("d"), null));
    browser.activate("#tab-charts");
    browser.find(".charts");
    browser.click("#user button");
    browser.find("input[type=password]").sendKeys(limited, Keys.ENTER);
    browser.find("#pair-verdict");
    browser.back();
    TestCluster.await("the address is emptied", () -> !browser.address().contains("one_id"));
    browser.awaitText("#clusters h2", "1 cluster");

    go("run=1&office=a&view=findings");
    browser.awaitText("#findings", "0 findings");
    CredentialFile.revoke(cluster.credentials, "dora");
    browser.revisit();
    browser.find("input[type=password]").sendKeys(cluster.secret, Keys.ENTER);
    browser.awaitText(".fact", "Run2");
    assertThat(browser.address()).doesNotContain("office=");
  }
}
