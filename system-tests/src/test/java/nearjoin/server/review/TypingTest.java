package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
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
    openTheFirstOf("ef");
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
    openTheFirstOf("ef");

    browser.press("sold");

    assertThat(link.writes()).isZero();
    browser.press(Keys.ESCAPE + "n");
    awaitPair("f");
  }

  @Test
  void norDoesTypingOnAfterSave() throws Exception {
    openTheFirstOf("ef");

    browser.click("#pair-distinct");
    browser.find("#pair-note").sendKeys("twins", Keys.TAB, Keys.ENTER);
    browser.awaitText("#last-save", "Saved as distinct");
    browser.press("d");
    assertThat(link.writes()).isOne();

    browser.click("#pair-unsure");
    browser.click("#pair-save");
    browser.awaitText("#last-save", "Saved as unsure");
    browser.press("d");
    browser.press(" x");
    assertThat(link.writes()).isEqualTo(2);

    browser.click("#pair-withdraw");
    browser.awaitText("#last-save", "withdrawn");
    browser.press("d");
    assertThat(link.writes()).isEqualTo(3);
    browser.awaitText("#keys", "Keys are off");
    browser.press(Keys.ESCAPE.toString());
    browser.awaitText("#keys", "Keys are on");
  }

  @Test
  void norDoesANoteThatBeginsWithAKeysLetter() throws Exception {
    openTheFirstOf("ef");
    browser.press("x");
    awaitPair("f");

    for (String note : List.of("due to a deed", "Unclear", "x 2", "dud", "d.")) {
      browser.press(note);
      assertThat(link.writes()).as(note).isOne();
      browser.awaitText("#keys", "Keys are off");
      browser.press(Keys.ESCAPE.toString());
    }
    assertThat(history(pair("f"))).isEmpty();
  }

  @Test
  void norDoesAFirstLetterThatALongPauseFollows() throws Exception {
    openTheFirstOf("ef");

    browser.pressOnly("d");
    // The pause is the input here: that of someone who looks for the next letter.
    Thread.sleep(Duration.ofSeconds(2));
    assertThat(link.writes()).isZero();
    browser.awaitText("#keys", "Enter saves: this pair is duplicate");
    browser.pressOnly("u" + Keys.ENTER);

    browser.awaitText("#keys", "Keys are off");
    assertThat(link.writes()).isZero();
  }

  @Test
  void aClickOrAnotherAddressDropsAProposedVerdict() throws Exception {
    openTheFirstOf("ef");

    browser.pressOnly("x");
    browser.click("#pair-note");
    browser.pressOnly(Keys.ENTER.toString() + Keys.ESCAPE + "x");
    browser.find("#keys.waiting");
    go("run=1&kind=sale&cluster=" + numberOf("f"));
    awaitPair("f");
    browser.pressOnly(Keys.ENTER.toString());

    browser.find("#keys.on");
    assertThat(link.writes()).isZero();
  }

  private void openTheFirstOf(String ids) throws Exception {
    filePairs(ids);
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=sale");
    awaitPair(ids.substring(0, 1));
    link = browser.slowLink();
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
