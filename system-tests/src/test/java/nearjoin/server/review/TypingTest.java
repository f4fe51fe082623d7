package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Letters that are meant for a field never act as the page's keys. */
class TypingTest extends PageScenario {
  private SlowLink link;

  @Test
  void typingOnSavesNothing() throws Exception {
    filePairs("ef");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=sale");
    link = browser.slowLink();

    afterEnterInANoteWithoutAVerdict();
    onAChosenVerdict();
    afterEnterThatSaves();
    afterThePageTookTheFieldAway();
    afterEnterInTheLookUp();
    assertThat(total("verdict=none")).isEqualTo(total("") - 1);
  }

  @Test
  void norDoesANoteWhoseClickHitTheClusterThatWasLeaving() throws Exception {
    filePairs("ef");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=sale");
    awaitPair("e");
    link = browser.slowLink();
    link.holdAnswers("GET /v1/clusters/");
    browser.activate("#cluster-" + numberOf("f"));
    link.awaitHeld();

    browser.clickWhereItStands("[inert] #pair-note");
    link.release();
    awaitPair("f");
    browser.press("deed");

    assertThat(link.writes()).isZero();
  }

  @Test
  void norDoWordsThatMissedTheirField() throws Exception {
    filePairs("ef");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=sale");
    awaitPair("e");
    link = browser.slowLink();

    browser.press("sold");

    assertThat(link.writes()).isZero();
    browser.press(Keys.ESCAPE + "n");
    awaitPair("f");
  }

  private void afterEnterInANoteWithoutAVerdict() throws Exception {
    awaitPair("e");
    browser.click("#pair-note");
    browser.press("see\n deed");
    assertThat(link.writes()).isZero();
    assertThat(browser.valueOf("#pair-note")).isEqualTo("see deed");
    browser.awaitText("#unsaved", "Choose duplicate, distinct or unsure first");
  }

  private void onAChosenVerdict() throws Exception {
    browser.click("#pair-distinct");
    browser.press("du");
    assertThat(link.writes()).isZero();
  }

  private void afterEnterThatSaves() throws Exception {
    browser.find("#pair-note").sendKeys(Keys.ENTER);
    browser.awaitText("#pair-verdict", "Saved by ada");
    browser.press(" due");
    assertThat(browser.valueOf("#pair-note")).isEqualTo("see deed due");
    assertThat(link.writes()).isOne();
  }

  private void afterThePageTookTheFieldAway() throws Exception {
    browser.activate("#cluster-" + numberOf("f"));
    awaitPair("f");
    browser.press("d");
    assertThat(link.writes()).isOne();
    browser.press(Keys.ESCAPE + "p");
    awaitPair("e");
  }

  private void afterEnterInTheLookUp() throws Exception {
    browser.click("#find");
    browser.press("Meier\n Al");
    browser.awaitText("thead", "d1");
    browser.press("exandru");
    assertThat(browser.valueOf("#find")).isEqualTo("Meier Alexandru");
    assertThat(total("verdict=pairs")).isZero();
  }
}
