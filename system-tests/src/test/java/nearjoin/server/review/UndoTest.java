package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** An undo takes back the auditor's last save, and nothing else. */
class UndoTest extends PageScenario {
  @BeforeEach
  void openAPair() throws Exception {
    filePairs("ef");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=sale");
    awaitPair("e");
  }

  @Test
  void aKeysVerdictIsWithdrawnAndItsPairShownAgain() throws Exception {
    browser.press("d");
    awaitPair("f");
    browser.scrollToEnd();
    assertThat(browser.isInView("#undo")).isTrue();

    assertThat(undo().isNull()).isTrue();
    awaitPair("e");
  }

  @Test
  void anEarlierVerdictComesBackWithItsNoteUnlessThatWasErased() throws Exception {
    browser.click("#pair-distinct");
    browser.find("#pair-note").sendKeys("Tovaki", Keys.ENTER);
    browser.awaitText("#last-save", "Saved as distinct");
    withdraw();
    assertThat(undo().toString()).contains("distinct", "Tovaki");

    browser.awaitText("#pair-verdict", "Saved by ada");
    withdraw();
    cluster.call(
        cluster.add(new Credential("root", Role.ADMIN, null)),
        "DELETE " + pair("e").replace("verdicts", "notes"),
        "");
    browser.click("#undo");
    browser.awaitText("#last-save", "The undo failed");
    assertThat(cluster.get(pair("e")).toString()).doesNotContain("Tovaki");
  }

  @Test
  void aColleaguesVerdictIsNeitherUndoneNorSigned() throws Exception {
    browser.press("d");
    awaitPair("f");
    cluster.call(colleague, "PUT " + pair("e"), "{'finding':'unsure'}");

    browser.click("#undo");

    browser.awaitText("#last-save", "The undo failed");
    browser.awaitText("#pair-verdict", "Saved by bo");
    browser.click("#pair-replace");
    browser.press("x");
    browser.awaitText("#last-save", "Saved as distinct");
    assertThat(browser.texts("#undo")).isEmpty();
  }

  private void withdraw() throws Exception {
    browser.click("#pair-withdraw");
    browser.awaitText("#last-save", "withdrawn");
  }

  /** Returns the verdict that then stands. */
  private JsonNode undo() throws Exception {
    browser.click("#undo");
    browser.awaitText("#last-save", "Undone");
    return cluster.get(pair("e")).path("verdict");
  }
}
