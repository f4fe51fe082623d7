package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Nothing that an auditor has entered goes away without a word. */
class UnsavedInputTest extends PageScenario {
  @Test
  void itIsSavedOrListedOrKnowinglyDiscarded() throws Exception {
    filePairs("efgh");
    cluster.nodes.completeRun("a");
    signInAt(colleague, "run=1&cluster=" + numberOf("e"));
    signingOutAsksFirst();
    aRevokedCredentialKeepsItForItsAuthorAlone();
    aLongNoteIsRefusedAndNotCut();
    aWithdrawalLeavesANewNote();
    theDialogsNoteOutlastsTheDialog();
    anAssignmentThatFailsAfterMovingOnIsListed();
  }

  private void signingOutAsksFirst() throws Exception {
    browser.click("#pair-distinct");
    browser.find("#pair-note").sendKeys("cousins");
    browser.click("#user button");
    assertThat(browser.answer(false)).contains("Not saved", "Sign out");
    browser.reload();
    browser.awaitText("#pair-verdict", "Not saved yet");
    assertThat(note()).isEqualTo("cousins");
  }

  private void aRevokedCredentialKeepsItForItsAuthorAlone() throws Exception {
    CredentialFile.revoke(cluster.credentials, "bo");
    browser.activate("#pair-save");
    browser.awaitText(".sign-in", "Not saved: 1 entry of bo");
    assertThat(browser.texts("body").getFirst()).doesNotContain("cousins");

    signInWith(cluster.add(new Credential("bo", Role.AUDITOR, null)));
    browser.awaitText("#unsaved", "distinct, “cousins”");
    browser.activate("#unsaved a");
    browser.awaitText("#pair-verdict", "Not saved yet");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by bo");
    assertThat(cluster.get(pair("e")).at("/verdict/note").asText()).isEqualTo("cousins");

    browser.find("#pair-note").sendKeys(" or twins");
    CredentialFile.revoke(cluster.credentials, "bo");
    browser.revisit();
    signInWith(cluster.secret);
    browser.awaitText("#user", "ada");
    open("e");
    assertThat(note()).isEmpty();
    assertThat(browser.texts("#unsaved .notice")).isEmpty();
  }

  private void aLongNoteIsRefusedAndNotCut() throws Exception {
    open("f");
    browser.click("#pair-unsure");
    browser.find("#pair-note").sendKeys("z".repeat(1001), Keys.ENTER);
    browser.awaitText("#unsaved", "at most 1000 characters");
    assertThat(note()).hasSize(1001);
    browser.activate("#unsaved button");
  }

  private void aWithdrawalLeavesANewNote() throws Exception {
    browser.click("#pair-unsure");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
    browser.find("#pair-note").sendKeys("ask the office");
    browser.click("#pair-withdraw");
    TestCluster.await("it is withdrawn", () -> !browser.find("#pair-withdraw").isEnabled());
    open("g");
    browser.awaitText("#unsaved", "“ask the office”");
    browser.activate("#unsaved button");
  }

  private void theDialogsNoteOutlastsTheDialog() throws Exception {
    chooseForAll("finding:unsure");
    browser.find("#bulk-note").sendKeys("for Monday");
    browser.click("dialog button");
    browser.awaitText("#unsaved", "“for Monday”");
    chooseForAll("finding:unsure");
    assertThat(browser.find("#bulk-note").getDomProperty("value")).isEqualTo("for Monday");

    SlowLink link = browser.slowLink();
    link.holdCalls("POST");
    browser.click("dialog .primary");
    browser.click("dialog button");
    link.breakOff();
    browser.awaitText("#unsaved", "Judge all did not finish");
    browser.activate("#unsaved button");
  }

  private void anAssignmentThatFailsAfterMovingOnIsListed() throws Exception {
    open("h");
    SlowLink link = browser.slowLink();
    link.holdCalls("PUT");
    browser.click("#assign option[value=ada]");
    open("g");
    link.breakOff();
    browser.awaitText("#unsaved", "An assignment may not be saved");
  }

  private void signInWith(String secret) throws Exception {
    browser.find("input[type=password]").sendKeys(secret, Keys.ENTER);
  }

  private void open(String id) throws Exception {
    go("run=1&cluster=" + numberOf(id));
    awaitPair(id);
  }

  private String note() throws Exception {
    return browser.find("#pair-note").getDomProperty("value");
  }
}
