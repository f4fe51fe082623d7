package nearjoin.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.store.VerdictStore;
import org.junit.jupiter.api.Test;

/** One verdict or assignee for many clusters, and clusters whose pairs have their own verdicts. */
class JudgeAllTest extends PageScenario {
  private static final String GIFT = "verdicts?run=1&id_a=t&id_b=t&office_a=%s&office_b=%s";

  @Test
  void whatItSavesIsToldAndContradictsNoPair() throws Exception {
    filePairs("efgh");
    file("t", "gift", "a", "b", "c");
    cluster.nodes.completeRun("a");
    signInAt(cluster.secret, "run=1&kind=gift&verdict=none");
    pairsVerdictsShowBesideTheirClusters();
    itLeavesAClusterWhosePairsDiffer();
    aSingleVerdictAgainstThePairsAsksFirst();
    anAssignmentsNoteIsShownAndExported();
    aRepeatAfterALostAnswerCountsWhatWasSaved();
  }

  @Test
  void itIsNotOfferedForPendingClusters() throws Exception {
    cluster.nodes.completeRun("a");
    VerdictStore store = cluster.nodes.control("a").verdicts();
    var pinned = cluster.nodes.node("a").openResult(OptionalLong.empty());
    Occurrence deeds =
        new RunSubjects(pinned.report(), pinned.result())
            .occurrence(pinned.result().clusters().get(1).records());
    Verdict said = new Verdict(Verdict.Finding.UNSURE, "", "bo", Instant.now(), 1, null);
    var event = VerdictEvent.on(deeds, VerdictEvent.Kind.GIVEN, said.by(), said.at(), said);
    assertThat(store.append(store.view(), 1, List.of(event.contested(true)))).isOne();

    signInAt(cluster.secret, "run=1&verdict=pending");

    browser.awaitText("#clusters .row", "d1");
    assertThat(browser.texts("#bulk")).isEmpty();
  }

  private void pairsVerdictsShowBesideTheirClusters() throws Exception {
    awaitPair("t");
    browser.click("#pair-duplicate");
    browser.click("#pair-save");
    browser.awaitText("#cluster-verdict .pairs", "1 duplicate");
    cluster.call(colleague, "PUT " + GIFT.formatted("a", "c"), "{'finding':'duplicate'}");
    cluster.call(colleague, "PUT " + GIFT.formatted("b", "c"), "{'finding':'duplicate'}");
    browser.reload();
    browser.awaitText("#clusters .row", "3 duplicate");
    assertThat(total("verdict=pairs")).isOne();
  }

  private void itLeavesAClusterWhosePairsDiffer() throws Exception {
    chooseForAll("finding:distinct");
    browser.awaitText("dialog .notice", "3 duplicate");
    browser.click("dialog .primary");
    browser.awaitText("dialog", "Saved for 0 clusters. Left out: 1 in which a pair has another");
    assertThat(total("verdict=distinct")).isZero();
    browser.click("dialog button");
  }

  private void aSingleVerdictAgainstThePairsAsksFirst() throws Exception {
    go("run=1&kind=gift");
    browser.click("#cluster-distinct");
    browser.click("#cluster-save");
    assertThat(browser.answer(false)).contains("3 pairs of it will stay confirmed");
    assertThat(total("verdict=distinct")).isZero();
    browser.click("#cluster-save");
    browser.answer(true);
    browser.awaitText("#clusters .row .title", "distinct");
    browser.awaitText("#clusters .row .pairs", "3 duplicate");

    cluster.call(cluster.secret, "DELETE verdicts?run=1&cluster=" + numberOf("t"), "");
    JsonNode agreeing =
        cluster.call(colleague, "POST verdicts?run=1&kind=gift", "{'finding':'duplicate'}");
    assertThat(agreeing.path("saved").asInt()).isOne();
  }

  private void anAssignmentsNoteIsShownAndExported() throws Exception {
    cluster.call(colleague, "POST verdicts?run=1&kind=sale", "{'assignee':'ada','note':'soon'}");
    cluster.call(
        colleague, "POST verdicts?run=1&kind=sale", "{'assignee':'ada','note':'by Friday'}");
    go("run=1&assignee=ada&verdict=none");
    browser.awaitText("#cluster .notice", "bo assigned it to ada");
    browser.awaitText("#cluster .notice", "“by Friday”");
    browser.activate("#cluster .notice summary");
    browser.awaitText(".history", "assigned to ada, “soon”");
    for (String content : List.of("verdicts", "worklist")) {
      assertThat(
              cluster
                  .export("run=1&kind=sale&format=csv&content=" + content)
                  .body()
                  .lines()
                  .skip(1))
          .hasSize(4)
          .allMatch(row -> row.contains(",\"by Friday\",\"bo\","));
    }
  }

  private void aRepeatAfterALostAnswerCountsWhatWasSaved() throws Exception {
    browser.awaitText("#clusters h2", "4 clusters");
    SlowLink link = browser.slowLink();
    link.holdAnswers("POST");
    chooseForAll("finding:unsure");
    browser.click("dialog .primary");
    link.breakOff();
    browser.awaitText("dialog", "Applying it again is safe");
    browser.click("dialog .primary");
    browser.awaitText("dialog", "Saved for 4 clusters.");
    assertThat(browser.texts("#unsaved .notice")).isEmpty();
  }
}
