package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** A link has no history, so neither it nor its note may go by accident. */
class LinkFormTest extends PageScenario {
  private static final String COMPARE =
      "view=compare&one_office=a&one_id=d1&other_office=d&other_id=";

  @Test
  void nothingIsLostInSilence() throws Exception {
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, COMPARE + "007");
    aLongNoteIsRefused();
    aNoteOutlastsAnotherView();
    aDoubleClickOnlyLinks();
    withdrawingAsksFirst();
    anAbsentOfficeLeavesNoDoubt();
  }

  @Test
  void aStalePageWithdrawsNoLinkThatWasMadeAnew() throws Exception {
    String link = "links?office_a=a&id_a=d1&office_b=d&id_b=alone";
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT " + link, "{'note':'perhaps'}");
    signInAt(cluster.secret, COMPARE + "alone");
    browser.awaitText(".link", "Linked by ada");
    cluster.call(colleague, "DELETE " + link, "");
    cluster.call(colleague, "PUT " + link, "{'note':'certainly'}");

    browser.click(".withdraw-link");
    browser.answer(true);

    browser.find(".link .failed, .link p[role=status]");
    assertThat(cluster.get("links").findValuesAsText("note")).containsExactly("certainly");
    browser.awaitText(".link", "Linked by bo");
  }

  private void aLongNoteIsRefused() throws Exception {
    browser.find("#link-note").sendKeys("z".repeat(1001), Keys.ENTER);
    browser.awaitText(".link-form", "It is not saved.");
    assertThat(browser.valueOf("#link-note")).hasSize(1001);
    assertThat(cluster.get("links").path("items")).isEmpty();
  }

  private void aNoteOutlastsAnotherView() throws Exception {
    browser.find("#link-note").sendKeys(Keys.chord(Keys.CONTROL, "a"), "one heir");
    browser.click("#tab-clusters");
    browser.awaitText("#unsaved", "one heir");
    browser.activate("#unsaved a");
    assertThat(browser.valueOf("#link-note")).isEqualTo("one heir");
  }

  private void aDoubleClickOnlyLinks() throws Exception {
    SlowLink link = browser.slowLink();
    browser.click("#link");
    browser.endDoubleClickOn(".withdraw-link");
    assertThat(link.writes()).isOne();
    assertThat(cluster.get("links").findValuesAsText("note")).containsExactly("one heir");
    assertThat(browser.texts("#unsaved .notice")).isEmpty();
  }

  private void withdrawingAsksFirst() throws Exception {
    cluster.call(
        colleague, "PUT links?office_a=a&id_a=d1&office_b=d&id_b=alone", "{'note':'sold'}");
    go(COMPARE + "alone");
    browser.awaitText(".link", "Linked by bo");
    browser.click(".withdraw-link");
    assertThat(browser.answer(false)).contains("link of bo", "“sold”");
    assertThat(cluster.get("links").path("items")).hasSize(2);
    browser.click(".withdraw-link");
    browser.answer(true);
    browser.awaitText(".link", "withdrawn");
    assertThat(cluster.get("links").path("items")).hasSize(1);
  }

  private void anAbsentOfficeLeavesNoDoubt() throws Exception {
    cluster.nodes.stop("d");
    browser.click("#link");
    browser.awaitText(".link-form .failed", "Nothing was linked");
    assertThat(browser.find(".link-form .failed").getText()).doesNotContain("may not be");
  }
}
