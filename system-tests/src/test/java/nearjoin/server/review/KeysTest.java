package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** One key gives one verdict, to the pair on show, however slow the answers are. */
class KeysTest extends PageScenario {
  private SlowLink link;

  @Test
  void eachKeyJudgesThePairOnShowAndMovesOn() throws Exception {
    filePairs("efghi");
    file("t", "gift", "a", "b", "c");
    file("w0", "lease", "a");
    for (int copy = 1; copy <= 7; copy++) {
      file("w" + copy, "lease", "b");
    }
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&verdict=none&kind=sale");
    link = browser.slowLink();

    keysThatComeBeforeTheNextPairAreDropped();
    keysReachEveryPairOfALargeCluster("gift", 3);
    keysReachEveryPairOfALargeCluster("lease", 7);
    aChosenFilterGivesTheKeysBack();
    aSmallWindowShowsTheRecordsBeforeAKeyCounts();
  }

  private void keysThatComeBeforeTheNextPairAreDropped() throws Exception {
    List<String> ids = List.of("e", "f", "g", "h");
    List<String> steps = List.of("PUT", "GET /v1/clusters\\?", "GET /v1/clusters/", "comparison");
    for (int at = 0; at < steps.size(); at++) {
      awaitPair(ids.get(at));
      link.holdAnswers(steps.get(at));
      browser.press("d");
      link.awaitHeld();
      browser.press("xu");
      assertThat(link.writes()).isEqualTo(at + 1);
      link.release();
      browser.press(Keys.ESCAPE.toString());
    }
    awaitPair("i");
    browser.pressOnLeavingFor("run=1&kind=sale&cluster=" + numberOf("e"), "x");
    assertThat(link.writes()).isEqualTo(4);
    awaitPair("e");
    go("run=1&verdict=none&kind=sale");
    awaitPair("i");
    browser.press("d");
    browser.awaitText("#cluster", "That was the last cluster");
    browser.press("x");
    assertThat(link.writes()).isEqualTo(5);
    for (String id : letters("efghi")) {
      assertThat(history(pair(id))).containsExactly("duplicate");
    }
  }

  private void keysReachEveryPairOfALargeCluster(String kind, int pairs) throws Exception {
    go("run=1&kind=" + kind);
    long writes = link.writes();
    Set<Set<String>> seen = new HashSet<>();
    for (int at = 1; at <= pairs; at++) {
      TestCluster.await(
          "another pair is on show",
          () -> {
            Set<String> shown = Set.copyOf(browser.texts("thead th"));
            return !shown.isEmpty() && seen.add(shown);
          });
      if (at == pairs) {
        browser.press("x");
        browser.awaitText("#cluster", "That was the last cluster");
      } else {
        link.holdAnswers("GET /v1/clusters/[0-9]+\\?(?!.*limit=200)");
        browser.press("x");
        link.awaitHeld();
        browser.press("u");
        link.release();
      }
      assertThat(link.writes()).isEqualTo(writes + at);
    }
    for (Set<String> pair : seen) {
      String names = String.join(" ", pair);
      assertThat(
              history(
                  names.replaceAll(
                      "(.+) (.+) (.+) (.+)",
                      "verdicts?run=1&office_a=$1&id_a=$2&office_b=$3&id_b=$4")))
          .containsExactly("distinct");
    }
  }

  private void aChosenFilterGivesTheKeysBack() throws Exception {
    go("run=1&kind=deed");
    browser.awaitText("thead", "d1");
    browser.click("#verdict");
    browser.click("#verdict option[value=none]");
    TestCluster.await("the filter holds", () -> browser.address().contains("none&cluster="));
    assertThat(browser.focused().getTagName()).isNotEqualTo("select");
  }

  private void aSmallWindowShowsTheRecordsBeforeAKeyCounts() throws Exception {
    browser.resize(1280, 800);
    go("run=1&kind=lease");
    browser.awaitText("thead", "w0");
    assertThat(browser.isInView("tbody td")).isTrue();
  }
}
