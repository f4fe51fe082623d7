package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import nearjoin.config.access.Credential;
import nearjoin.config.access.CredentialFile;
import nearjoin.config.access.Role;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The page saves only what an auditor means to, and keeps nothing for ever. */
class DeliberateSavesTest extends PageScenario {
  @BeforeEach
  void openAPair() throws Exception {
    filePairs("e");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&cluster=" + numberOf("e"));
    awaitPair("e");
  }

  @Test
  void keysInTheMenuOfAssigneesOnlyChoose() throws Exception {
    SlowLink link = browser.slowLink();

    browser.find("#assign").sendKeys("a", Keys.ARROW_DOWN);

    assertThat(link.writes()).isZero();
    browser.click("#assign-save");
    TestCluster.await("it is assigned", () -> total("assignee=bo") == 1);
    assertThat(history(pair("e"))).hasSize(1);
  }

  @Test
  void andWhatTheyChoseIsListedUntilItIsSavedOrTakenBack() throws Exception {
    browser.find("#assign").sendKeys(Keys.END, Keys.HOME);
    browser.click("#tab-findings");
    TestCluster.await("the cluster is left", () -> browser.texts("#assign").isEmpty());
    assertThat(browser.texts("#unsaved .notice")).isEmpty();
    go("run=1&cluster=" + numberOf("e"));
    awaitPair("e");

    browser.find("#assign").sendKeys(Keys.END);
    browser.click("#tab-findings");

    browser.awaitText("#unsaved", "not saved: assign to bo");
    browser.activate("#unsaved a");
    awaitPair("e");
    browser.click("#assign-save");
    TestCluster.await("it is assigned", () -> total("assignee=bo") == 1);
    TestCluster.await("nothing is listed", () -> browser.texts("#unsaved .notice").isEmpty());
  }

  @Test
  void aNoteGoesOnAfterReplaceIsTicked() throws Exception {
    cluster.call(colleague, "PUT " + pair("e"), "{'finding':'unsure'}");
    browser.reload();
    browser.awaitText("#pair-verdict", "Saved by bo");
    SlowLink link = browser.slowLink();

    browser.click("#pair-note");
    browser.click("#pair-replace");
    browser.press("due to a ");
    browser.click("#pair-replace");
    browser.click("#pair-verdict .replace");
    browser.press("deed");

    assertThat(link.writes()).isZero();
    assertThat(browser.valueOf("#pair-note")).isEqualTo("due to a deed");
    assertThat(browser.find("#pair-replace").isSelected()).isTrue();
  }

  @Test
  void anErasedNoteIsNotSavedAgainFromAnOpenPage() throws Exception {
    browser.click("#pair-unsure");
    browser.find("#pair-note").sendKeys("Tovaki", Keys.ENTER);
    browser.awaitText("#pair-verdict", "Saved by ada");
    cluster.call(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "DELETE " + pair("e").replace("verdicts", "notes"),
        "");

    browser.click("#pair-duplicate");
    browser.click("#pair-save");

    TestCluster.await(
        "the save has ended", () -> !browser.find("#pair-verdict").getText().contains("Saving"));
    assertThat(cluster.get(pair("e")).toString()).doesNotContain("Tovaki");
    browser.awaitText("#unsaved", "note was erased");
    browser.click("#pair-save");
    TestCluster.await("it is saved", () -> total("verdict=duplicate") == 1);
    assertThat(cluster.get(pair("e")).toString()).doesNotContain("Tovaki");
  }

  @Test
  void norIfWordsWereAddedToIt() throws Exception {
    browser.click("#pair-unsure");
    browser.find("#pair-note").sendKeys("Tovaki", Keys.ENTER);
    browser.awaitText("#pair-verdict", "Saved by ada");
    cluster.call(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "DELETE " + pair("e").replace("verdicts", "notes"),
        "");

    browser.find("#pair-note").sendKeys(" twins", Keys.ENTER);

    browser.awaitText("#unsaved", "note was erased");
    browser.click("#pair-save");
    TestCluster.await("it is saved", () -> cluster.get(pair("e")).toString().contains("twins"));
    assertThat(cluster.get(pair("e")).toString()).doesNotContain("Tovaki");
  }

  @Test
  void theSecondHalfOfADoubleClickDiscardsNothing() throws Exception {
    browser.find("#pair-note").sendKeys("Tovaki");
    browser.click("#tab-findings");
    browser.awaitText("#unsaved", "Tovaki");

    browser.endDoubleClickOn("#unsaved button");

    assertThat(browser.texts("#unsaved").getFirst()).contains("Tovaki");
  }

  @Test
  void aRefusedAuthorsNoteLeavesTheTabAfterADay() throws Exception {
    browser.find("#pair-note").sendKeys("Tovaki");
    CredentialFile.revoke(cluster.credentials, "ada");
    browser.revisit();
    browser.awaitText(".sign-in", "Not saved: 1 entry of ada");

    browser.advanceClock(Duration.ofHours(23));
    browser.revisit();
    assertThat(browser.storage()).contains("Tovaki");
    browser.advanceClock(Duration.ofHours(1));
    browser.revisit();

    assertThat(browser.storage()).doesNotContain("Tovaki");
    browser.awaitText(".sign-in", "discarded");
  }
}
