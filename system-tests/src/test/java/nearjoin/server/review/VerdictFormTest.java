package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.api.AuditedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The ways in which a verdict could be lost, or reach the wrong person, in a real browser. */
class VerdictFormTest {
  private AuditedCluster cluster;
  private Browser browser;
  private String colleague;

  @Test
  void noVerdictIsLostOrLeaked(@TempDir Path folder) throws Exception {
    try (Browser opened = new Browser(folder);
        AuditedCluster started = new AuditedCluster(folder, false)) {
      browser = opened;
      cluster = started;
      colleague = cluster.add(new Credential("bo", Role.AUDITOR, null));
      cluster.putPairs(14);
      aPageOpenedBeforeTheFirstRunShowsIt();
      aDoubleClickOnSaveKeepsTheVerdict();
      aStaleFormShowsTheColleaguesVerdictFirst();
      aSaveThatFailsAfterMovingOnIsShown();
      keysJudgeEveryOpenClusterInTurn();
      oneVerdictCoversTheRestAndReachesTheClerk();
      anInterimResultIsOfferedAndLabelled();
      anUnsavedNoteEndsWithTheSession();
      aRevokedCredentialLeadsToTheSignInForm();
    }
  }

  private void aPageOpenedBeforeTheFirstRunShowsIt() throws Exception {
    browser.open(cluster.url + "/review#credential=" + cluster.secret);
    browser.awaitText("#view", "No run is complete yet");
    cluster.nodes.completeRun("a");
    browser.revisit();
    browser.awaitText("#clusters", "16 clusters");
  }

  private void aDoubleClickOnSaveKeepsTheVerdict() throws Exception {
    open(2);
    browser.click("#pair-duplicate");
    browser.doubleClickSlowly("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
    assertThat(history(2)).containsExactly("duplicate");
  }

  private void aStaleFormShowsTheColleaguesVerdictFirst() throws Exception {
    cluster.call(
        colleague, "PUT verdicts?run=1&cluster=2", "{'finding':'distinct','note':'twins'}");
    browser.click("#pair-withdraw");
    browser.awaitText("#unsaved", "bo has marked it distinct meanwhile: “twins”");
    assertThat(history(2)).hasSize(2);

    browser.click("#pair-unsure");
    browser.click("#pair-replace");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
    assertThat(browser.texts("#unsaved .notice")).isEmpty();
    assertThat(cluster.get("verdicts?run=1&cluster=2").at("/verdict/finding").asText())
        .isEqualTo("unsure");
  }

  private void aSaveThatFailsAfterMovingOnIsShown() throws Exception {
    open(3);
    SlowLink link = browser.slowLink();
    link.holdCalls("PUT");
    browser.click("#pair-distinct");
    browser.find("#pair-note").sendKeys("cousins", Keys.ENTER);
    open(4);
    link.breakOff();
    browser.awaitText("#unsaved", "A verdict may not be saved");

    browser.click("#unsaved a");
    browser.awaitText("#pair-verdict", "Not saved yet");
    assertThat(browser.find("#pair-note").getDomProperty("value")).isEqualTo("cousins");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
  }

  private void keysJudgeEveryOpenClusterInTurn() throws Exception {
    browser.open(cluster.url + "/review#run=1&verdict=none&max_size=2");
    browser.awaitText("#clusters", "13 clusters");
    browser.click("#cluster-4");
    String keys = "dxun";
    for (int at = 0; at < keys.length(); at++) {
      awaitOpen(4 + at);
      browser.press(keys.substring(at, at + 1));
    }
    awaitOpen(8);
    assertThat(List.of(history(4), history(5), history(6), history(7)).toString())
        .isEqualTo("[[duplicate], [distinct], [unsure], []]");
  }

  private void oneVerdictCoversTheRestAndReachesTheClerk() throws Exception {
    browser.click("#bulk");
    browser.click("#bulk-action option[value='finding:duplicate']");
    browser.click("dialog .primary");
    browser.awaitText("dialog", "Saved for 10 clusters");

    signInAs(cluster.add(new Credential("cleo", Role.CLERK, "b")));
    browser.awaitText("#findings", cluster.get("findings?office=b").path("total") + " findings");
    browser.awaitText("tbody", "parcel");
    assertThat(browser.texts("nav a, .verdict")).isEmpty();
  }

  private void anInterimResultIsOfferedAndLabelled() throws Exception {
    cluster.putPairs(15);
    cluster.awaitInterimWithout("d", 19);
    signInAs(cluster.secret);
    browser.click("#open-interim");
    browser.awaitText(".incomplete", "Offices that it lacks: d");
    browser.awaitText("#clusters", "17 clusters");
    browser.awaitText("thead", "p14");
    browser.press("u");
    browser.awaitText("#cluster-1 .badge", "unsure");
    browser.click("#tab-exports");
    browser.awaitText(".exports", "All pairs so far");
    assertThat(browser.texts(".offer")).noneMatch(offer -> offer.contains("gone"));
  }

  private void anUnsavedNoteEndsWithTheSession() throws Exception {
    browser.open(cluster.url + "/review#run=1");
    browser.find("#cluster-note").sendKeys("for my eyes only");
    browser.click("#user button");
    browser.answer(true);
    browser.find("input[type=password]").sendKeys(colleague, Keys.ENTER);
    browser.awaitText("#user", "bo");
    assertThat(browser.find("#cluster-note").getDomProperty("value")).isEmpty();
  }

  private void aRevokedCredentialLeadsToTheSignInForm() throws Exception {
    awaitOpen(1);
    CredentialFile.revoke(cluster.credentials, "bo");
    browser.click("#cluster-2");
    browser.awaitText(".sign-in", "revoked");
  }

  private void signInAs(String secret) throws Exception {
    browser.open(cluster.url + "/review#credential=" + secret);
    String name = cluster.call(secret, "GET me", "").path("name").asText();
    browser.awaitText("#user", name);
  }

  private void open(int number) throws Exception {
    browser.click("#cluster-" + number);
    awaitOpen(number);
  }

  private void awaitOpen(int number) throws Exception {
    browser.awaitText("#cluster h2", "Cluster " + number);
    browser.find("#pair-verdict");
  }

  private List<String> history(int number) throws Exception {
    return cluster
        .get("verdicts?run=1&cluster=" + number)
        .path("history")
        .findValuesAsText("finding");
  }
}
