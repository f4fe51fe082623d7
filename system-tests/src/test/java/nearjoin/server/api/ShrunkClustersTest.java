package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.review.Findings;
import nearjoin.server.review.Findings.Finding;
import nearjoin.server.review.Review;
import nearjoin.server.review.Window;
import nearjoin.server.review.Window.Page;
import nearjoin.verdicts.StoredWords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Findings of a confirmed cluster whose records leave it in different nights. */
@SideBySide
class ShrunkClustersTest {
  private static final String STRICT = "[{'name':'strict','threshold':'0.9'}]";

  private static final String SETTINGS = "settings_changed";

  private AuditedCluster cluster;

  /** The records of b and d are equal, and score 0.875 with that of a. */
  @BeforeEach
  void confirmThree(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
    for (String office : List.of("a", "b", "d")) {
      put(office, office.equals("a") ? 0 : 2);
    }
    confirmInANewRun();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerPartnersRetirementLeavesAFixOnlyIfItsRecordWasDeleted(boolean deleted)
      throws Exception {
    if (deleted) {
      cluster.delete("d", "r");
    } else {
      cluster.put("d", "r", "copy", "corrected long ago");
    }
    confirmInANewRun();
    assertThat(fixed()).containsExactly("d");

    cluster.put("b", "r", "copy", "quite another deed");
    retire("d");

    assertThat(fixed()).isEqualTo(deleted ? List.of("a", "b") : List.of());
    assertThat(unpaired("office_retired")).isEqualTo(deleted ? List.of() : List.of("a", "b"));
  }

  @Test
  void aRecordIsNotFixedWhileOnlyASettingPartsItFromOnePartner() throws Exception {
    cluster.runUnder(STRICT);
    correct("d");

    assertThat(unpaired(SETTINGS)).containsExactly("a", "b", "d");
    assertThat(fixedUnderTheConfirmedSettings()).containsExactly("d");
  }

  @Test
  void norIfTheSettingLeftEachRecordAPartner() throws Exception {
    put("c", 0);
    confirmInANewRun();
    cluster.runUnder(STRICT);
    correct("d");

    assertThat(unpaired(SETTINGS)).containsExactly("b", "d");
    assertThat(fixedUnderTheConfirmedSettings()).containsExactly("d");
  }

  /** The record of c scores 0.935 with each of the others. */
  @Test
  void norIfTheVerdictOutlastedTheSetting() throws Exception {
    cluster.delete("d", "r");
    put("c", 1);
    confirmInANewRun();
    cluster.runUnder(STRICT);

    correct("c");

    assertThat(fixed()).containsExactly("d");
    assertThat(unpaired(SETTINGS)).containsExactly("a", "b", "c");
    correct("b");
    cluster.runUnder("[]");
    assertThat(fixed()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void norIfARetirementPartedThem() throws Exception {
    put("c", 2);
    cluster.delete("a", "r");
    confirmInANewRun();
    cluster.call(cluster.add(new Credential("boss", Role.ADMIN, null)), "DELETE members/c", "");
    cluster.nodes.completeRun("a");

    correct("d");

    assertThat(fixed()).containsExactly("a");
    assertThat(unpaired("office_retired")).containsExactly("b", "d");
  }

  @Test
  void norIfItsPartnersOfficeJoinsAgainInThatNight() throws Exception {
    put("c", 0);
    put("a", 2);
    cluster.delete("d", "r");
    confirmInANewRun();
    cluster.runUnder(STRICT);
    String boss = cluster.add(new Credential("boss", Role.ADMIN, null));
    ObjectNode member = (ObjectNode) cluster.get("members").at("/members/2");
    cluster.call(boss, "DELETE members/c", "");
    cluster.nodes.completeRun("a");
    cluster.call(boss, "PUT members/c", member.retain("address", "api").toString());

    correct("b");

    assertThat(fixed()).containsExactly("d");
    assertThat(unpaired(SETTINGS)).containsExactly("a", "b", "c");
  }

  @Test
  void norIfItsCorrectionIsUndoneUnderAStricterSetting() throws Exception {
    correct("a");
    assertThat(fixed()).containsExactly("a");
    cluster.runUnder(STRICT);

    put("a", 0);
    cluster.nodes.completeRun("a");

    assertThat(fixed()).isEmpty();
  }

  @Test
  void aLaterCorrectionIsAFixOnceTheSettingIsTakenBack() throws Exception {
    cluster.runUnder(STRICT);
    assertThat(fixed()).isEmpty();

    correct("a");

    assertThat(unpaired(SETTINGS)).containsExactly("a");
    assertThat(fixedUnderTheConfirmedSettings()).containsExactly("a");
  }

  @Test
  void butNotByAnEditAfterWhichOnlyTheSettingPartsIt() throws Exception {
    cluster.runUnder(STRICT);

    put("a", 4);
    cluster.nodes.completeRun("a");

    assertThat(fixed()).isEmpty();
  }

  @Test
  void bothOfAPartedPairFollowEachEdit() throws Exception {
    confirmThePairOfAAndB();
    correct("b");
    assertThat(fixed()).containsExactly("a", "b", "d");
    cluster.runUnder(STRICT);
    assertThat(unpaired(SETTINGS)).containsExactly("a", "b");
    cluster.nodes.completeRun("a");

    put("b", 2);
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("d");

    cluster.delete("a", "r");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("a", "b", "d");
  }

  @Test
  void soTheyDoUnderANewLeaderThatHasNoRunFromBeforeTheSetting() throws Exception {
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
    confirmThePairOfAAndB();
    cluster.delete("b", "r");
    cluster.runUnder(STRICT);
    cluster.nodes.completeRun("a");
    assertThat(fixed()).contains("b");
    cluster.nodes.stop("a");
    cluster.nodes.up();

    put("b", 2);
    cluster.nodes.completeRun("a");

    // The API still has the node that was stopped.
    Callable<Page<Finding>> fixedAtB =
        () ->
            new Findings(
                    Review.of(
                        cluster.nodes.node("a").openResult(OptionalLong.empty()),
                        cluster.nodes.control("a"),
                        new Credential("ada", Role.AUDITOR, null)),
                    Optional.of("b"))
                .page(Findings.State.FIXED, new Window(0, 10));
    assertThat(TestCluster.persistently(fixedAtB).items()).isEmpty();
  }

  /** The text of a is the confirmed one again, or another that scores as much. */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 4", "3, 4"})
  void aRecordThatWasReopenedUnderAStricterSettingIsNotFixedByIt(int size, int firstWord)
      throws Exception {
    if (size == 2) {
      confirmThePairOfAAndB();
    }
    cluster.runUnder(STRICT);
    put("a", 2);
    cluster.nodes.completeRun("a");
    assertThat(fixed()).doesNotContain("a", "b");

    put("a", firstWord);
    cluster.nodes.completeRun("a");

    assertThat(fixed()).doesNotContain("a", "b");
    correct("a");
    assertThat(fixedUnderTheConfirmedSettings()).contains("a");
  }

  @Test
  void onlyADeletedRecordStaysFixedUnderAStricterSetting() throws Exception {
    cluster.put("a", "r", "copy", "corrected");
    cluster.runUnder(STRICT);
    assertThat(unpaired(SETTINGS)).containsExactly("a");
    cluster.delete("d", "r");
    cluster.runUnder("[]");
    assertThat(fixed()).containsExactly("a", "b", "d");

    cluster.runUnder(STRICT);
    assertThat(fixed()).containsExactly("d");
  }

  @Test
  void aPairThatWasConfirmedAgainUnderAStricterSettingDoesNotEndItsCluster() throws Exception {
    cluster.runUnder(STRICT);
    confirmInANewRun();

    put("d", 4);
    cluster.nodes.completeRun("a");

    assertThat(unpaired(SETTINGS)).containsExactly("a", "b", "d");
  }

  @Test
  void aPairThatWasReopenedUnderAStricterSettingIsFixedByACorrection() throws Exception {
    confirmThePairOfAAndB();
    cluster.runUnder(STRICT);
    put("a", 2);
    cluster.nodes.completeRun("a");

    correct("a");

    assertThat(fixedUnderTheConfirmedSettings()).containsExactly("a", "b", "d");
  }

  @Test
  void theErasureOfItsLastPartnerFixesARecordWhoseOtherWasCorrected() throws Exception {
    put("d", 1);
    confirmInANewRun();
    cluster.runUnder("[{'name':'strict','threshold':'0.95'}]");
    correct("a");

    cluster.erase("b", "r");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("b");
    assertThat(fixedUnderTheConfirmedSettings()).containsExactly("a", "b", "d");
  }

  @Test
  void anErasureFixesBoth() throws Exception {
    confirmThePairOfAAndB();
    cluster.runUnder(STRICT);
    assertThat(fixed()).containsExactly("d");

    cluster.erase("a", "r");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("a", "b", "d");
  }

  @Test
  void aRecordThatARetirementHasPartedIsFixedOnlyByItsDeletion() throws Exception {
    confirmThePairOfAAndB();
    retire("b");
    correct("a");
    assertThat(fixed()).containsExactly("d");

    cluster.delete("a", "r");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("a", "d");
  }

  @Test
  void aCorrectionThatIsUndoneAfterItsPartnerHasRetiredIsNoFix() throws Exception {
    confirmThePairOfAAndB();
    correct("a");
    retire("b");

    put("a", 0);
    cluster.nodes.completeRun("a");

    assertThat(fixed()).doesNotContain("a");
  }

  /** The entry is the one by which an earlier release says so, without having followed edits. */
  @Test
  void anEditThatAnEarlierReleaseHasPassedOverIsFollowed() throws Exception {
    cluster.runUnder(STRICT);
    assertThat(fixed()).isEmpty();
    RunLog log = StoredWords.logOf(cluster.nodes.control("a").verdicts());
    long next = log.read(it -> it.runs().latestCompleteNumber()) + 1;
    log.append(new Entry.CarriedVerdicts(next, Long.MAX_VALUE, true));
    correct("a");
    cluster.nodes.completeRun("a");

    assertThat(unpaired(SETTINGS)).containsExactly("a");
    assertThat(fixedUnderTheConfirmedSettings()).containsExactly("a");
  }

  @Test
  void aCorrectionCountsAtAnOfficeThatHasLostTheRecordAndWrittenItAgain() throws Exception {
    cluster.nodes.stop("b");
    Path old = cluster.nodes.copy("b");
    cluster.nodes.up();
    put("b", 1);
    put("b", 2);
    confirmThePairOfAAndB();
    cluster.nodes.stop("b");
    cluster.nodes.putBack("b", old);
    cluster.nodes.start("b");
    TestCluster.persistently(() -> cluster.nodes.control("a").acceptLoss("b", "fire"));
    TestCluster.await("b takes writes", cluster.nodes.node("b")::isReady);
    put("b", 2);
    cluster.nodes.completeRun("a");
    correct("b");

    assertThat(fixed()).contains("a", "b");
  }

  @Test
  void norIfItsLastMatchIsErased() throws Exception {
    cluster.runUnder(STRICT);
    assertThat(fixed()).isEmpty();

    cluster.erase("d", "r");

    assertThat(fixed()).doesNotContain("a", "b");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("d");
  }

  @Test
  void fixedFindingsAreFilteredByTheClusterThatWasConfirmed() throws Exception {
    correct("d");
    assertThat(fixed()).containsExactly("d");

    String export = "content=findings&state=fixed&format=jsonl&";
    assertThat(cluster.export(export + "min_size=3&verdict=duplicate").body()).hasLineCount(1);
    for (String filter : List.of("max_size=2", "verdict=none", "assignee=ada")) {
      assertThat(cluster.export(export + filter).body()).as(filter).isEmpty();
    }
  }

  @Test
  void aFilterByKindOrScoreIsRefusedForThemAndNotIgnored() throws Exception {
    for (String filter : List.of("kind=copy", "min_percent=1", "below_percent=100")) {
      cluster.assertRefused(
          cluster.secret,
          "GET exports?content=findings&state=fixed&" + filter,
          "",
          400,
          "no kind or score");
    }
  }

  private void put(String office, int firstWord) throws Exception {
    cluster.put(
        office,
        "r",
        "copy",
        IntStream.range(firstWord, firstWord + 29)
            .mapToObj(it -> "w" + it)
            .collect(Collectors.joining(" ")));
  }

  private void confirmThePairOfAAndB() throws Exception {
    cluster.delete("d", "r");
    confirmInANewRun();
  }

  private void retire(String office) throws Exception {
    String boss = cluster.add(new Credential("boss", Role.ADMIN, null));
    cluster.call(boss, "DELETE members/" + office, "");
    cluster.nodes.completeRun("a");
  }

  private void correct(String office) throws Exception {
    cluster.put(office, "r", "copy", "corrected by " + office);
    cluster.nodes.completeRun("a");
  }

  private void confirmInANewRun() throws Exception {
    long run = cluster.nodes.completeRun("a").run();
    cluster.call(cluster.secret, "POST verdicts?kind=copy&run=" + run, "{'finding':'duplicate'}");
  }

  private List<String> unpaired(String cause) throws Exception {
    var _ = fixed();
    JsonNode list = cluster.get("findings?state=unpaired");
    assertThat(list.findValuesAsText("cause")).allMatch(cause::equals);
    return list.findValuesAsText("office");
  }

  private List<String> fixedUnderTheConfirmedSettings() throws Exception {
    cluster.runUnder("[]");
    return fixed();
  }

  private List<String> fixed() throws Exception {
    TestCluster.await(
        "the verdicts are carried",
        () -> cluster.send(cluster.secret, "GET findings?state=fixed", "").statusCode() == 200);
    return cluster.get("findings?state=fixed").findValuesAsText("office");
  }
}
