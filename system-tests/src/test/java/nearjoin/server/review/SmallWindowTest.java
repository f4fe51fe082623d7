package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** On a laptop's screen the page is scrolled for most of the day. */
class SmallWindowTest extends PageScenario {
  @Test
  void everyNoticeIsInView() throws Exception {
    browser.showOnly(1366, 650);
    filePairs("efghijklmnop");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=sale&verdict=none");
    aNewerRunIsToldAndOpensWithTheSameFilters();
    theEndOfTheListIsTold();
    anErasureIsToldOnce();
    anInterimResultKeepsItsBand();
  }

  @Test
  void theTabsAreInViewAfterSigningIn() throws Exception {
    browser.showOnly(1280, 500);
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "kind=deed");
    browser.find("#pair-verdict");
    assertThat(browser.isInView("#tab-clusters")).isTrue();
  }

  private void aNewerRunIsToldAndOpensWithTheSameFilters() throws Exception {
    awaitPair("e");
    browser.scrollToEnd();
    cluster.nodes.completeRun("a");
    browser.revisit();
    browser.awaitText(".news", "Run 2 is newer");
    browser.press("n");
    awaitPair("f");
    browser.scrollToEnd();
    assertThat(browser.isScrolled()).isTrue();
    assertThat(browser.isInView(".news .notice")).isTrue();

    browser.click("#office option[value=b]");
    browser.click(".news a[href*='office=b']");
    browser.awaitText(".fact", "Run2");
    assertThat(browser.address()).contains("kind=sale", "verdict=none", "office=b");
  }

  private void theEndOfTheListIsTold() throws Exception {
    go("run=2&kind=sale&cluster=" + numberOf("p"));
    awaitPair("p");
    browser.scrollToEnd();
    browser.press("u");
    browser.awaitText("#cluster", "That was the last cluster");
    assertThat(browser.isInView("#cluster .notice")).isTrue();
  }

  private void anErasureIsToldOnce() throws Exception {
    cluster.erase("b", "e");
    browser.activate("#clusters .row");
    browser.awaitText("#view", "An erasure has changed run 2");
    // A failed run's notice shows when the news has arrived.
    cluster.nodes.stop("d");
    long run = cluster.nodes.startRun("a", Duration.ofMinutes(5));
    cluster.nodes.control("a").cancelRun(run);
    cluster.nodes.awaitEnd("a", run);
    cluster.nodes.up();
    browser.revisit();
    browser.awaitText(".news", "run 3 failed");
    assertThat(browser.texts(".news .notice")).hasSize(1);
    assertThat(browser.isInView("#view .notice")).isTrue();
    browser.activate("#view .notice a");
  }

  private void anInterimResultKeepsItsBand() throws Exception {
    filePairs("q");
    cluster.awaitInterimWithout("d", 16);
    browser.revisit();
    browser.activate("#open-interim");
    awaitPair("q");
    assertThat(browser.isInView("tbody td")).isTrue();
    browser.find("#pair-note").sendKeys("half a thought", Keys.ESCAPE);
    browser.press("n");
    awaitPair("f");
    browser.scrollToEnd();
    assertThat(browser.isScrolled()).isTrue();
    for (String notice : List.of(".incomplete", ".news .notice", "#unsaved .notice")) {
      assertThat(browser.isInView(notice)).as(notice).isTrue();
    }
  }
}
