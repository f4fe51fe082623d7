package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Ada works on the page while Bo works on the same clusters. */
class TwoAuditorsTest extends PageScenario {
  private static final String TWINS = "{'finding':'duplicate','note':'twins'}";

  private SlowLink link;

  @Test
  void neitherReplacesTheOthersWorkInPassing() throws Exception {
    filePairs("efghijklmn");
    file("t", "gift", "a", "b", "c");
    file("u", "gift", "a", "b", "c");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&cluster=" + numberOf("e"));
    link = browser.slowLink();

    noRepeatedClickOrKeyPassesARefusal();
    aKeyNeitherReplacesNorSignsAColleaguesWords();
    discardBringsTheFormBackToLife();
    aLostAnswerIsNotCalledAFailure();
    anAssignmentHasItsOwnAuthorAndStopsNoSave();
    aNoteThatIsLeftBehindIsShown();
    judgeAllStopsAtAListThatHasGrown();
    anErasureStopsAVerdictOnAClustersNumber();
  }

  private void noRepeatedClickOrKeyPassesARefusal() throws Exception {
    awaitPair("e");
    cluster.call(colleague, "PUT " + pair("e"), TWINS);
    browser.click("#pair-distinct");
    browser.click("#pair-save");
    browser.awaitText("#unsaved", "bo has marked it duplicate meanwhile: “twins”");

    browser.doubleClickSlowly("#pair-save");
    browser.find("#pair-note").sendKeys(Keys.ENTER, Keys.ENTER, Keys.ESCAPE);
    browser.press("x");
    browser.press("u");
    browser.click("#pair-withdraw");
    assertThat(link.writes()).isOne();

    // The tick is for the verdict that was on show, and not for a later one.
    browser.click("#pair-replace");
    cluster.call(colleague, "PUT " + pair("e"), "{'finding':'duplicate','note':'triplets'}");
    browser.click("#pair-save");
    browser.awaitText("#unsaved", "“triplets”");
    browser.click("#pair-save");
    assertThat(link.writes()).isEqualTo(2);

    browser.click("#pair-replace");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
    assertThat(history(pair("e"))).containsExactly("duplicate", "duplicate", "unsure");
  }

  private void aKeyNeitherReplacesNorSignsAColleaguesWords() throws Exception {
    cluster.call(colleague, "PUT " + pair("f"), TWINS);
    open("f");
    browser.press("x");
    browser.awaitText("#unsaved", "bo has marked it duplicate: “twins”");
    assertThat(history(pair("f"))).containsExactly("duplicate");

    browser.click("#pair-replace");
    browser.press("x");
    awaitPair("g");
    JsonNode verdict = cluster.get(pair("f")).path("verdict");
    assertThat(verdict.path("by").asText()).isEqualTo("ada");
    assertThat(verdict.path("note").asText()).isEmpty();
  }

  private void discardBringsTheFormBackToLife() throws Exception {
    cluster.call(colleague, "PUT " + pair("g"), TWINS);
    browser.press("u");
    browser.activate("#unsaved button");
    assertThat(browser.find("#pair-unsure").isSelected()).isFalse();

    cluster.call(colleague, "DELETE " + pair("g"), "");
    browser.activate("#cluster-" + numberOf("g"));
    TestCluster.await("the form follows", () -> !browser.find("#pair-replace").isDisplayed());
    browser.click("#pair-distinct");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
  }

  private void aLostAnswerIsNotCalledAFailure() throws Exception {
    open("h");
    link.holdAnswers("PUT");
    browser.press("d");
    link.breakOff();
    awaitPair("i");
    assertThat(browser.texts("#unsaved .notice")).isEmpty();
    assertThat(history(pair("h"))).containsExactly("duplicate");
  }

  private void anAssignmentHasItsOwnAuthorAndStopsNoSave() throws Exception {
    cluster.call(colleague, "PUT assignments?run=1&cluster=" + numberOf("i"), "{'assignee':'bo'}");
    browser.click("#pair-distinct");
    browser.click("#pair-save");
    browser.awaitText("#pair-verdict", "Saved by ada");
    cluster.call(colleague, "PUT assignments?run=1&cluster=" + numberOf("i"), "{'assignee':''}");
    browser.activate("#pair-verdict summary");
    browser.find(".history div");
    assertThat(browser.texts(".history div"))
        .map(line -> line.substring(line.indexOf("run")))
        .containsExactly(
            "run 1 · bo · assigned to bo",
            "run 1 · ada · distinct, for bo",
            "run 1 · bo · no longer assigned");
  }

  private void aNoteThatIsLeftBehindIsShown() throws Exception {
    open("t");
    browser.find("#pair-note").sendKeys("half a thought", Keys.ESCAPE);
    browser.pressWithShift("d");
    browser.awaitText("#unsaved", "not saved: “half a thought”");
    browser.activate("#unsaved button");
  }

  private void judgeAllStopsAtAListThatHasGrown() throws Exception {
    assign("j");
    go("run=1&assignee=ada");
    browser.awaitText("#clusters h2", "1 cluster");
    awaitPair("j");
    assign("k");
    judgeAllUnsure();
    browser.awaitText("dialog", "The list has changed");
    assertThat(total("assignee=ada&verdict=none")).isEqualTo(2);

    browser.awaitText("#clusters h2", "2 clusters");
    browser.click("dialog button");
    judgeAllUnsure();
    browser.awaitText("dialog", "Saved for 2 clusters.");
    browser.click("dialog button");
  }

  private void anErasureStopsAVerdictOnAClustersNumber() throws Exception {
    String first = numberOf("t") < numberOf("u") ? "t" : "u";
    cluster.call(cluster.secret, "DELETE verdicts?run=1&cluster=" + numberOf("t"), "");
    int judged = total("verdict=duplicate");
    open(first);
    cluster.erase("c", first);
    browser.pressWithShift("d");
    browser.awaitText("#view", "An erasure has changed run 1");
    assertThat(total("verdict=duplicate")).isEqualTo(judged);

    browser.activate("#view .notice a");
    browser.find("#pair-verdict");
    browser.pressWithShift("d");
    TestCluster.await("it is saved", () -> total("verdict=duplicate") == judged + 1);
  }

  private void open(String id) throws Exception {
    go("run=1&cluster=" + numberOf(id));
    awaitPair(id);
    browser.press(Keys.ESCAPE.toString());
  }

  private void assign(String id) throws Exception {
    cluster.call(colleague, "PUT assignments?run=1&cluster=" + numberOf(id), "{'assignee':'ada'}");
  }

  private void judgeAllUnsure() throws Exception {
    chooseForAll("finding:unsure");
    browser.click("dialog .primary");
  }
}
