package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Where the keys lead when the auditor has not begun at the top. */
class WalkTest extends PageScenario {
  @Test
  void theKeysLeaveNoPairOut_afterAJumpInTheListOfRecords() throws Exception {
    file("t1", "gift", "a", "b", "c");
    file("t2", "gift", "a", "b", "c");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=gift&members_from=5");
    browser.find("#pair-verdict");
    int judged = 0;
    for (; !isPastTheLast(); judged++) {
      List<String> shown = browser.texts("thead th");
      browser.press("d");
      TestCluster.await(
          "the page moves on",
          () -> isPastTheLast() || !shown.containsAll(browser.texts("thead th")));
    }
    assertThat(judged).isEqualTo(12);
  }

  @Test
  void theKeysStayWithinASearch() throws Exception {
    for (String id : letters("efgh")) {
      String text = (id.equals("g") ? "Diaz" : "Okonkwo") + " x1 x2 x3 x4".replace("x", id);
      cluster.put("a", id, "owner", text);
      cluster.put("b", id, "owner", text);
    }
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&find=Okonkwo");
    awaitPair("e");
    browser.press("n");
    awaitPair("f");
    browser.press("d");
    awaitPair("h");
    browser.awaitText("#clusters h2", "6 records with “Okonkwo”");
    browser.press("p");
    browser.awaitText("thead", "a f");
  }

  private boolean isPastTheLast() {
    return browser.texts("#cluster .notice").toString().contains("That was the last cluster");
  }
}
