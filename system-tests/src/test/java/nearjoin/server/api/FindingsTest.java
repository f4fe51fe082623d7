package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.store.VerdictStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SideBySide
class FindingsTest {
  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private static final String DUPLICATE = "{'finding':'duplicate'}";

  private static final String TEXTS = "[{'name':'texts','fields':['text']}]";

  /** The first record of {@link AuditedCluster#putPairs}. */
  private static final String WORDS = "w0x0 w1x0 w2x0 w3x0 w4x0 w5x0 w6x0 w7x0";

  /** It scores 8 of 11 with that. */
  private static final String NEARLY = "w0x0 w1x0 w2x0 w3x0 w4x0 w5x0 w6x0 one two";

  private static final String D1_D2 = "office_a=a&id_a=d1&office_b=b&id_b=d2";
  private static final String D1_D3 = "office_a=a&id_a=d1&office_b=c&id_b=d3";
  private static final String P0_P0 = "office_a=a&id_a=p0&office_b=b&id_b=p0";

  @Test
  void aClerkSeesItsOfficesConfirmedDuplicatesAndNothingElse() throws Exception {
    String clerk = cluster.add(new Credential("cleo", Role.CLERK, "b"));
    cluster.assertRefused(clerk, "GET comparison?" + D1_D2, "", 403, "only confirmed");
    cluster.call(cluster.secret, "POST verdicts?run=1", DUPLICATE);

    JsonNode findings = cluster.call(clerk, "GET findings", "");
    assertThat(findings.findValuesAsText("id")).containsExactly("d2");
    assertThat(findings.findValuesAsText("other_id")).containsExactly("d1");
    assertThat(cluster.call(clerk, "GET comparison?" + D1_D2, "").toString()).contains("Meier");
    assertThat(cluster.send(clerk, "GET exports?content=findings", "").body().lines()).hasSize(2);
    for (String call :
        List.of(
            "GET comparison?" + D1_D3,
            "GET findings?office=a",
            "GET pairs",
            "GET clusters",
            "GET summary",
            "GET exports",
            "GET exports?content=worklist",
            "PUT verdicts?run=1&" + D1_D2)) {
      cluster.assertRefused(clerk, call, DUPLICATE, 403, "NOT_ALLOWED");
    }
  }

  @Test
  void aConfirmedPairInALargeClusterReachesOnlyItsTwoOffices() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D3, DUPLICATE);
    assertThat(cluster.get("findings").findValuesAsText("id")).containsExactly("d1", "d3");
    assertThat(cluster.get("findings?office=c").findValuesAsText("other_id")).containsExactly("d1");
  }

  @Test
  void aLimitedAuditorSeesOnlyPairsWithARecordOfItsOffices() throws Exception {
    String limited = cluster.add(Credential.of("lim", Role.AUDITOR, List.of("b"), null));
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D3, DUPLICATE);

    assertThat(cluster.call(limited, "GET clusters?members=9", "").findValuesAsText("id"))
        .containsOnly("d2");
    assertThat(cluster.call(limited, "GET clusters/1", "").path("members").findValuesAsText("id"))
        .containsOnly("d2");
    assertThat(cluster.call(limited, "GET lookup?id=d1", "").path("items")).isEmpty();
    assertThat(cluster.call(limited, "GET findings", "").path("items")).isEmpty();
    assertThat(cluster.send(limited, "GET exports?content=verdicts", "").body().lines()).hasSize(1);
    for (String listing :
        List.of(
            "pairs", "pairs?only=new", "pairs?cluster=1", "exports?content=worklist&fields=text")) {
      assertThat(cluster.send(limited, "GET " + listing, "").body().lines().skip(1))
          .hasSize(2)
          .allMatch(line -> line.contains("d2"));
    }
    for (String call :
        List.of(
            "GET clusters/2",
            "GET pairs?cluster=2",
            "GET partners?office=a&id=d1",
            "GET comparison?" + D1_D3,
            "GET comparison?office_a=b&id_a=d2&office_b=d&id_b=007",
            "GET verdicts?run=1&" + D1_D3,
            "PUT verdicts?run=1&cluster=1")) {
      cluster.assertRefused(limited, call, DUPLICATE, 403, "limited to b");
    }
    assertThat(cluster.call(limited, "POST verdicts?run=1", DUPLICATE).path("saved").asInt())
        .isZero();
    cluster.call(limited, "PUT verdicts?run=1&" + D1_D2, DUPLICATE);
  }

  @Test
  void aFindingIsFixedByACorrectionButNotByAnEditThatStillMatchesOrByANewThreshold()
      throws Exception {
    cluster.putPairs(3);
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "POST verdicts?run=2&kind=parcel", DUPLICATE);
    assertThat(progress("b"))
        .isEqualTo(
            "{\"open\":1,\"pending\":0,\"confirmed\":3,\"reopened\":0,\"fixed\":0,\"unpaired\":0}");

    cluster.put("b", "p0", "parcel", "Corrected");
    cluster.put("b", "p1", "parcel", "w0x1 w1x1 w2x1 w3x1 w4x1 w5x1 w6x1 w7x1 edited");
    cluster.nodes.completeRun("a");
    assertThat(progress("b"))
        .isEqualTo(
            "{\"open\":2,\"pending\":0,\"confirmed\":1,\"reopened\":1,\"fixed\":1,\"unpaired\":0}");
    assertThat(cluster.get("findings?state=fixed").findValuesAsText("id"))
        .containsExactly("p0", "p0");

    MatchSettings stricter = new MatchSettings(Threshold.parse("0.95"), "words", List.of());
    cluster
        .nodes
        .control("a")
        .changeSettings(
            it -> new Settings(stricter, it.nightly(), it.keepRuns(), it.deadlineSeconds()));
    cluster.nodes.completeRun("a");
    assertThat(fixed()).isEmpty();
    assertThat(causes()).hasSize(6).containsOnly("settings_changed");
  }

  @Test
  void aFixedFindingDoesNotNameAPartnerThatWasClearedSince() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", DUPLICATE);
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT verdicts?run=2&" + D1_D2, "{'finding':'distinct'}");
    cluster.put("b", "d2", "deed", "Corrected");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed&office=b").findValuesAsText("other_id"))
        .containsExactly("d3");
  }

  @Test
  void aStricterThresholdFixesNoRecordWhoseOtherPartnerWasDeletedEarlier() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D2, DUPLICATE);
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D3, DUPLICATE);
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");
    cluster.runUnder("[{'name':'strict','threshold':'1'}]");

    assertThat(cluster.get("findings?state=fixed").findValuesAsText("id")).containsExactly("d3");
  }

  @Test
  void aRecordWhosePairsWereAllClearedAfterTheLapseIsNotFixed() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", DUPLICATE);
    cluster.put("d", "d4", "deed", AuditedCluster.DEED + "Meier");
    cluster.nodes.completeRun("a");
    for (String pair : List.of(D1_D2, D1_D3)) {
      cluster.call(cluster.secret, "PUT verdicts?run=2&" + pair, "{'finding':'distinct'}");
    }
    cluster.delete("a", "d1");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @Test
  void aDeletionInTheNightOfAStricterThresholdIsAFix() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D3, DUPLICATE);
    cluster.delete("c", "d3");
    cluster.runUnder("[{'name':'strict','threshold':'0.9'}]");

    assertThat(cluster.get("findings?state=fixed").path("items")).hasSize(2);
  }

  @Test
  void anEditInTheNightOfAStricterThresholdIsAFixOnlyOnceTheOldThresholdSaysSo() throws Exception {
    cluster.putPairs(3);
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "POST verdicts?run=2&kind=parcel", DUPLICATE);
    cluster.put("b", "p0", "parcel", "Corrected");
    cluster.put("b", "p1", "parcel", "w0x1 w1x1 w2x1 w3x1 w4x1 w5x1 w6x1 w7x1 edited");
    cluster.runUnder("[{'name':'strict','threshold':'1'}]");
    assertThat(fixed()).isEmpty();

    cluster.runUnder("[]");
    assertThat(fixed()).containsExactly("p0", "p0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.8", "0.75"})
  void aFixOutlastsALooserThresholdThatIsOnlyTried(String afterwards) throws Exception {
    confirmOnePair();
    cluster.put("b", "p0", "parcel", NEARLY);
    cluster.nodes.completeRun("a");
    runAt("0.6");
    assertThat(fixed()).isEmpty();
    runAt(afterwards);
    assertThat(fixed()).containsExactly("p0", "p0");
    runAt("0.95");
    assertThat(causes()).containsExactly("settings_changed", "settings_changed");
    runAt(afterwards);
    assertThat(fixed()).containsExactly("p0", "p0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.6", "0.95"})
  void aCorrectionAfterAThresholdWasTriedIsAFix(String tried) throws Exception {
    confirmOnePair();
    runAt(tried);
    assertThat(fixed()).isEmpty();
    cluster.put("b", "p0", "parcel", NEARLY);
    runAt("0.8");
    assertThat(fixed()).containsExactly("p0", "p0");
  }

  @Test
  void aPairThatWasExceptedFromItsClusterStaysSoWhenItsVerdictReturnsOrIsRepeated()
      throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", DUPLICATE);
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D2, "{'finding':'distinct'}");
    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("d1", "d2", "d3");
    runAt("0.95");
    assertThat(fixed()).containsExactly("d1", "d2", "d3");
    runAt("0.8");
    assertThat(fixed()).containsExactly("d1", "d2", "d3");

    cluster.call(cluster.secret, "PUT assignments?run=4&" + D1_D2, "{'assignee':'ada'}");
    assertThat(fixed()).containsExactly("d1", "d2", "d3");
    cluster.put("b", "d2", "deed", AuditedCluster.DEED + "Maier");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT verdicts?run=5&" + D1_D2, "{'finding':'distinct'}");
    assertThat(fixed()).containsExactly("d1", "d2", "d3");
  }

  @Test
  void anEditThatDidNotCountIsNoFixUnderALaterThreshold() throws Exception {
    confirmOnePair();
    cluster.runUnder("[{'name':'all','fields':['text']}]");
    cluster.put("a", "p0", "one of quite another kind", WORDS);
    cluster.nodes.completeRun("a");
    assertThat(fixed()).isEmpty();
    cluster.runUnder("[{'name':'all','fields':['text'],'threshold':'0.95'}]");
    assertThat(fixed()).isEmpty();
  }

  @Test
  void aFixOutlastsATrialOfFieldsUnderWhichItsVerdictReturned() throws Exception {
    confirmOnePair();
    cluster.put("a", "p0", "one of quite another kind", WORDS);
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("p0", "p0");
    cluster.runUnder("[{'name':'all','fields':['text']}]");
    assertThat(fixed()).isEmpty();
    cluster.runUnder("[]");
    assertThat(fixed()).containsExactly("p0", "p0");
  }

  @Test
  void aTrialIsTakenBackToTheSettingsUnderWhichTheVerdictLastHeld() throws Exception {
    confirmOnePair();
    runAt("0.85");
    runAt("0.95");
    assertThat(fixed()).isEmpty();
    cluster.delete("a", "p0");
    runAt("0.85");
    assertThat(fixed()).containsExactly("p0", "p0");
  }

  @Test
  void anEditThatOnlyAStricterThresholdPartsIsNoFixThoughTheVerdictHeldUnderIt() throws Exception {
    confirmOnePair();
    runAt("0.9");
    cluster.put("a", "p0", "parcel", WORDS + " edited");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).isEmpty();
    assertThat(cluster.export("content=findings&state=unpaired").body())
        .contains("settings_changed");
  }

  @Test
  void confirmingAgainMakesTheNewSettingsCount() throws Exception {
    confirmOnePair();
    runAt("0.9");
    cluster.call(cluster.secret, "PUT verdicts?run=3&" + P0_P0, DUPLICATE);
    cluster.put("a", "p0", "parcel", WORDS + " edited");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("p0", "p0");
  }

  @Test
  void aVerdictThatCountsAgainAfterItsRunsAreGoneFixesNoUntouchedRecord(@TempDir Path folder)
      throws Exception {
    // The first run must have rules.
    cluster.close();
    cluster = new AuditedCluster(folder, false);
    keepTwoRuns();
    cluster.put("a", "p0", "parcel", WORDS);
    cluster.put("b", "p0", "parcel", NEARLY);
    String pair = "&office_a=a&id_a=p0&office_b=b&id_b=p0";
    cluster.runUnder("[{'name':'a','threshold':'0.6'},{'name':'c','fields':['text']}]");
    cluster.call(cluster.secret, "PUT verdicts?run=1&rule=a" + pair, DUPLICATE);
    cluster.runUnder("[{'name':'b','threshold':'0.6'},{'name':'c'}]");
    cluster.call(
        cluster.secret,
        "PUT verdicts?run=2&rule=b" + pair,
        "{'finding':'duplicate','note':'again'}");
    for (String rules : List.of(TEXTS, TEXTS, TEXTS, "[]", "[]")) {
      cluster.runUnder(rules);
      assertThat(fixed()).isEmpty();
    }
  }

  @Test
  void aVerdictThatANewerOneHidDoesNotDecideWhatIsFixed() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D2, DUPLICATE);
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D3, "{'finding':'unsure'}");
    cluster.runUnder("[{'name':'texts','fields':['text']}]");
    cluster.call(cluster.secret, "PUT verdicts?run=2&" + D1_D2, "{'finding':'distinct'}");
    cluster.call(cluster.secret, "PUT verdicts?run=2&" + D1_D3, DUPLICATE);
    cluster.runUnder("[]");
    assertThat(fixed()).isEmpty();
    cluster.delete("a", "d1");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("d1", "d3");
  }

  @Test
  void besideARetiredOfficeOnlyADeletionIsAFix() throws Exception {
    for (String office : List.of("a", "b", "c", "d")) {
      cluster.put(office, "four" + office, "copy", "one and the same text");
    }
    for (String id : List.of("untouched", "deleted", "deserted")) {
      cluster.put("a", id, "copy", id + " " + id + "2 " + id + "3");
      cluster.put("d", id, "copy", id + " " + id + "2 " + id + "3");
    }
    cluster.put("b", "deserter", "copy", "deserted deserted2 deserted3");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "POST verdicts?run=2&kind=copy", DUPLICATE);
    cluster.put("b", "fourb", "copy", "Corrected");
    cluster.delete("a", "deleted");
    cluster.delete("b", "deserter");
    cluster.nodes.control("a").retire("d");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactlyInAnyOrder("deleted", "deserter");
    assertThat(causes()).containsExactly("office_retired", "office_retired", "office_retired");
  }

  @Test
  void aRecordThatOneRuleHasLetGoIsNotFixedWhenItsLastMatchIsDeleted() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D2, DUPLICATE);
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D3, DUPLICATE);
    cluster.put("a", "d1", "deed", AuditedCluster.DEED + "Meier edited");
    cluster.put("c", "d3", "deed", AuditedCluster.DEED + "Meier edited");
    cluster.nodes.completeRun("a");
    cluster.runUnder("[{'name':'strict','threshold':'1'}]");
    assertThat(fixed()).isEmpty();

    cluster.delete("c", "d3");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("d3");
    assertThat(cluster.get("findings?state=unpaired").findValuesAsText("other_id"))
        .containsExactly("d2", "d1");
  }

  @Test
  void aPairsVerdictOnAnotherTextDoesNotExceptItFromItsCluster() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", DUPLICATE);
    cluster.put("b", "d2", "deed", AuditedCluster.DEED + "Other");
    cluster.nodes.completeRun("a");
    for (String pair : List.of(D1_D2, "office_a=b&id_a=d2&office_b=c&id_b=d3")) {
      cluster.call(cluster.secret, "PUT verdicts?run=2&" + pair, "{'finding':'distinct'}");
    }
    cluster.put("b", "d2", "deed", AuditedCluster.DEED + "Meyer");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).isEmpty();
    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("d2");
  }

  @Test
  void anErasureFixesTheConfirmationThatHeldAndNotAnEarlierVerdict() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&" + D1_D2, DUPLICATE);
    cluster.put("b", "d2", "deed", AuditedCluster.DEED + "Other");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT verdicts?run=2&" + D1_D2, "{'finding':'distinct'}");
    cluster.put("b", "d2", "deed", AuditedCluster.DEED + "Meyer");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).isEmpty();
    cluster.erase("b", "d2");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("d1", "d2");
  }

  @Test
  void aLargeClustersVerdictLogsNoHistoryThatVotersOfTheLastReleaseCannotLookUp() throws Exception {
    for (int i = 0; i < 17; i++) {
      cluster.put(i % 2 == 0 ? "a" : "b", "m" + i, "many", "a b c d e f g h i j");
    }
    cluster.nodes.completeRun("a");

    cluster.call(cluster.secret, "POST verdicts?run=2&kind=many", DUPLICATE);

    assertThat(StoredWords.namesOfFirstEvents(verdicts())).hasSize(2).noneMatch(List::isEmpty);
  }

  @Test
  void anErasureFixesNoRecordThatHadNoFinding() throws Exception {
    String words = "a b c d e f g h i j ";
    cluster.put("a", "middle", "chain", words);
    cluster.put("b", "left", "chain", words + "k l");
    cluster.put("c", "right", "chain", words + "m n");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "POST verdicts?run=2&kind=chain", DUPLICATE);
    cluster.call(
        cluster.secret,
        "PUT verdicts?run=2&office_a=a&id_a=middle&office_b=b&id_b=left",
        "{'finding':'distinct'}");
    TestCluster.await(
        "its pairs are stored",
        () -> StoredWords.knowsAllPartners(cluster.nodes.control("a").verdicts()));
    cluster.erase("c", "right");
    cluster.nodes.completeRun("a");

    assertThat(fixed()).containsExactly("middle", "right");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatWerePartedAndThenReopenedCanStillBeFixed(boolean aPartnerStays) throws Exception {
    cluster.put("c", "d3", "deed", AuditedCluster.DEED + "Maier");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "PUT verdicts?run=2&cluster=1", DUPLICATE);
    cluster.runUnder("[{'name':'strict','threshold':'1'}]");
    cluster.put("a", "d1", "deed", AuditedCluster.DEED + "Meyer");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).isEmpty();
    cluster.delete("a", "d1");
    if (!aPartnerStays) {
      cluster.delete("c", "d3");
    }
    cluster.nodes.completeRun("a");

    assertThat(fixed()).isEqualTo(aPartnerStays ? List.of("d1") : List.of("d1", "d2", "d3"));
  }

  @Test
  void aPairThatWasReopenedAndThenPartedBeforeTheUpgradeIsNotFixed() throws Exception {
    keepTwoRuns();
    cluster.nodes.completeRun("a");
    cluster.runUnder("[{'name':'strict','threshold':'1'}]");
    cluster.nodes.completeRun("a");
    addLapsedPair();

    assertThat(fixed()).isEmpty();
    awaitTheLeadersLook();
    assertThat(fixed()).isEmpty();
  }

  @Test
  void aPairThatWasFixedBeforeTheUpgradeStaysSoUnderLaterSettings() throws Exception {
    keepTwoRuns();
    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");
    addLapsedPair();
    awaitTheLeadersLook();
    cluster.runUnder("[{'name':'strict','threshold':'1'}]");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("d1", "d2");
  }

  @Test
  void aLossThatWasAcceptedBeforeTheUpgradeFixesNothing() throws Exception {
    keepTwoRuns();
    cluster.nodes.stop("b");
    Path early = cluster.nodes.copy("b");
    cluster.nodes.up();
    cluster.putPairs(1);
    cluster.nodes.completeRun("a");
    cluster.nodes.stop("b");
    cluster.nodes.putBack("b", early);
    cluster.nodes.start("b");
    TestCluster.persistently(() -> cluster.nodes.control("a").acceptLoss("b", "fire"));
    cluster.nodes.up();
    cluster.nodes.completeRun("a");
    cluster.nodes.completeRun("a");
    StoredWords.addLapsed(verdicts(), 2, new Subject.Name("a", "p0"), new Subject.Name("b", "p0"));
    assertThat(fixed()).isEmpty();
    awaitTheLeadersLook();
    assertThat(fixed()).isEmpty();
  }

  @Test
  void aPairThatIsClearedInALaterClusterIsNeverFixed() throws Exception {
    cluster.call(cluster.secret, "PUT verdicts?run=1&cluster=1", DUPLICATE);
    cluster.put("d", "d4", "deed", AuditedCluster.DEED + "Meier");
    cluster.nodes.completeRun("a");
    cluster.delete("a", "d1");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("d1");

    cluster.call(cluster.secret, "PUT verdicts?run=2&cluster=1", "{'finding':'distinct'}");
    assertThat(fixed()).isEmpty();
    assertThat(cluster.get("findings?state=reopened").path("items")).isEmpty();
    cluster.call(cluster.secret, "DELETE verdicts?run=2&cluster=1", "");
    assertThat(fixed()).containsExactly("d1");
  }

  @Test
  void aRecordAtTheEndOfAChainRestsOnItsOnlyPartner() throws Exception {
    String words = "a b c d e f g h i j ";
    cluster.put("a", "middle", "chain", words);
    cluster.put("b", "left", "chain", words + "k l");
    cluster.put("c", "right", "chain", words + "m n");
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "POST verdicts?run=2&kind=chain", DUPLICATE);
    cluster.put("c", "right", "chain", words + "o p");
    cluster.nodes.completeRun("a");
    String left = "verdicts?run=3&office_a=a&id_a=middle&office_b=b&id_b=left";
    assertThat(cluster.get("findings?state=reopened").path("total").asInt()).isEqualTo(3);
    cluster.call(cluster.secret, "PUT " + left, "{'finding':'distinct'}");
    assertThat(cluster.get("findings?state=reopened").findValuesAsText("other_id"))
        .containsExactly("right", "middle");

    cluster.delete("a", "middle");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("middle", "right");
    cluster.call(cluster.secret, "DELETE " + left, "");
    assertThat(cluster.get("findings?state=fixed&office=b").findValuesAsText("other_id"))
        .containsExactly("middle");
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 150})
  void aFixedRecordThatHadManyPartnersNamesOneOfThem(int copies) throws Exception {
    deleteAConfirmedHub(copies);

    assertThat(partnerOfTheHub()).matches("bridge|copy.*");
  }

  @Test
  void onceThatPairIsClearedItNamesNoneThatItMayNeverHaveMatched() throws Exception {
    deleteAConfirmedHub(16);
    JsonNode named = cluster.get("findings?state=fixed").at("/items/0");
    cluster.call(
        cluster.secret,
        "PUT verdicts?run=2&office_a=a&id_a=hub&office_b=%s&id_b=%s"
            .formatted(named.path("other_office").asText(), named.path("other_id").asText()),
        "{'finding':'distinct'}");

    JsonNode finding = cluster.get("findings?state=fixed").at("/items/0");
    assertThat(finding.path("id").asText()).isEqualTo("hub");
    assertThat(finding.path("other_office").isNull()).isTrue();
    assertThat(finding.path("other_id").isNull()).isTrue();
  }

  @Test
  void aRunKeepsItsReopenedFindingsWhenTheirVerdictReturnsInALaterOne() throws Exception {
    confirmOnePair();
    cluster.put("a", "p0", "parcel", WORDS + " once");
    cluster.nodes.completeRun("a");
    cluster.put("a", "p0", "parcel", WORDS);
    cluster.nodes.completeRun("a");
    assertThat(fixed()).isEmpty();

    assertThat(reopenedIn(3)).containsExactly("p0", "p0");
  }

  @Test
  void eachRunKeepsItsFindingsThroughTwoLapsesAndANewConfirmation() throws Exception {
    confirmOnePair();
    for (String text : List.of("quite another text", WORDS, WORDS + " once", WORDS)) {
      cluster.put("a", "p0", "parcel", text);
      cluster.nodes.completeRun("a");
      var _ = fixed();
    }
    cluster.call(
        cluster.secret, "PUT verdicts?run=6&" + P0_P0, "{'finding':'duplicate','note':'again'}");
    awaitNothingPendingIn(5);

    assertThat(cluster.get("findings?state=fixed&run=3").findValuesAsText("id"))
        .containsExactly("p0", "p0");
    assertThat(reopenedIn(5)).containsExactly("p0", "p0");
    for (long run : List.of(2L, 4L, 6L)) {
      assertThat(reopenedIn(run)).isEmpty();
      assertThat(cluster.get("findings?state=fixed&run=" + run).path("items")).isEmpty();
    }
  }

  @Test
  void confirmingTheRestoredTextOnAnInterimResultLeavesTheCompleteRunsFindings() throws Exception {
    confirmOnePair();
    cluster.put("a", "p0", "parcel", WORDS + " once");
    cluster.nodes.completeRun("a");
    cluster.put("a", "p0", "parcel", WORDS);
    cluster.put("a", "new", "parcel", "The sign that both have been heard");
    cluster.put("b", "new", "parcel", "The sign that both have been heard");
    cluster.awaitInterimWithout("c", 6);
    String interim = "interim=" + cluster.get("interim").at("/interim/id").asText();
    assertThat(reopenedIn(3)).containsExactly("p0", "p0");

    cluster.call(
        cluster.secret,
        "PUT verdicts?" + interim + "&" + P0_P0,
        "{'finding':'duplicate','note':'again'}");

    awaitNothingPendingIn(3);
    assertThat(reopenedIn(3)).containsExactly("p0", "p0");
  }

  @Test
  void aConfirmationOnAnInterimResultLeavesTheCompleteRunsFindingsReopened() throws Exception {
    confirmOnePair();
    cluster.put("a", "p0", "parcel", WORDS + " once");
    cluster.nodes.completeRun("a");
    cluster.put("a", "p0", "parcel", WORDS + " twice");
    cluster.put("a", "new", "parcel", "The sign that both have been heard");
    cluster.put("b", "new", "parcel", "The sign that both have been heard");
    cluster.awaitInterimWithout("c", 6);
    String interim = "interim=" + cluster.get("interim").at("/interim/id").asText();
    assertThat(fixed()).isEmpty();
    assertThat(reopenedIn(3)).containsExactly("p0", "p0");

    cluster.call(cluster.secret, "PUT verdicts?" + interim + "&" + P0_P0, DUPLICATE);

    awaitNothingPendingIn(3);
    assertThat(cluster.get("findings?run=3").path("items")).isEmpty();
    assertThat(reopenedIn(3)).containsExactly("p0", "p0");
  }

  @Test
  void aLaterConfirmationClosesAReopenedFindingOnlyInRunsThatHaveItsText() throws Exception {
    confirmOnePair();
    cluster.put("a", "p0", "parcel", WORDS + " once");
    cluster.nodes.completeRun("a");
    cluster.put("a", "p0", "parcel", WORDS + " twice");
    cluster.nodes.completeRun("a");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).isEmpty();

    cluster.call(cluster.secret, "PUT verdicts?run=5&" + P0_P0, DUPLICATE);

    awaitNothingPendingIn(3);
    assertThat(cluster.get("findings?run=4").path("items")).hasSize(2);
    assertThat(reopenedIn(5)).isEmpty();
    assertThat(reopenedIn(4)).isEmpty();
    assertThat(reopenedIn(3)).containsExactly("p0", "p0");
  }

  @Test
  void anErasureCorrectsTheGonePairsOfTheOldestKeptRun() throws Exception {
    keepTwoRuns();
    cluster.delete("b", "d2");
    cluster.nodes.completeRun("a");
    cluster.nodes.completeRun("a");
    var _ = cluster.nodes.control("a").eraser().erase("a", "d1", "root");

    assertThat(cluster.get("summary?run=2").path("gone_pairs").asInt()).isOne();
    cluster.assertRefused(cluster.secret, "GET summary?run=1", "", 404, "no longer kept");

    // Only the night before had this record.
    cluster.erase("b", "d2");
    assertThat(cluster.get("summary?run=2").path("gone_pairs").asInt()).isZero();
  }

  @Test
  void aClusterThatOnlyLostARecordCountsAsChangedForOneNight() throws Exception {
    cluster.put("b", "d2", "deed", "Corrected");
    cluster.nodes.completeRun("a");
    JsonNode changed = cluster.get("clusters?show=new&members=9");
    assertThat(changed.findValuesAsText("id")).containsOnly("d1", "d3");

    cluster.nodes.completeRun("a");
    assertThat(cluster.get("clusters?show=new").path("items")).isEmpty();
  }

  /** Readers wait only so long for the leader to ask the offices. */
  private List<String> fixed() throws Exception {
    RunLog log = StoredWords.logOf(cluster.nodes.control("a").verdicts());
    TestCluster.await(
        "the verdicts are carried",
        () ->
            log.read(
                it -> it.verdictLog().head().carriedRun() == it.runs().kept().getLast().run()));
    return cluster.get("findings?state=fixed").findValuesAsText("id");
  }

  private List<String> causes() throws Exception {
    return cluster.get("findings?state=unpaired").findValuesAsText("cause");
  }

  /** It matches every member but the one that is called far. */
  private void deleteAConfirmedHub(int copies) throws Exception {
    String words = "a b c d e f g h i j ";
    cluster.put("a", "hub", "chain", words + "k l");
    cluster.put("b", "bridge", "chain", words);
    cluster.put("d", "far", "chain", words + "m n");
    for (int copy = 0; copy < copies; copy++) {
      cluster.put(copy % 2 == 0 ? "b" : "c", "copy" + copy, "chain", words + "k l");
    }
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "POST verdicts?run=2&kind=chain", DUPLICATE);
    cluster.delete("a", "hub");
    cluster.nodes.completeRun("a");
    assertThat(fixed()).containsExactly("hub");
  }

  private String partnerOfTheHub() throws Exception {
    return cluster.get("findings?state=fixed").at("/items/0/other_id").asText();
  }

  private List<String> reopenedIn(long run) throws Exception {
    return cluster.get("findings?state=reopened&run=" + run).findValuesAsText("id");
  }

  /** A verdict on other versions is pending in a run until the leader has compared the tokens. */
  private void awaitNothingPendingIn(long run) throws Exception {
    TestCluster.await(
        "no verdict is pending",
        () -> cluster.get("clusters?verdict=pending&run=" + run).path("items").isEmpty());
  }

  private void confirmOnePair() throws Exception {
    cluster.putPairs(1);
    cluster.nodes.completeRun("a");
    cluster.call(cluster.secret, "POST verdicts?run=2&kind=parcel", DUPLICATE);
  }

  private void runAt(String threshold) throws Exception {
    cluster.runUnder("[{'name':'all','threshold':'" + threshold + "'}]");
  }

  private void addLapsedPair() throws InterruptedException {
    StoredWords.addLapsed(verdicts(), 1, new Subject.Name("a", "d1"), new Subject.Name("b", "d2"));
  }

  private void awaitTheLeadersLook() throws Exception {
    TestCluster.await(
        "the offices have told",
        () -> cluster.get("findings?state=pending").path("items").isEmpty());
  }

  private void keepTwoRuns() throws InterruptedException {
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
  }

  private VerdictStore verdicts() {
    return cluster.nodes.control("a").verdicts();
  }

  private String progress(String office) throws Exception {
    return cluster.get("progress").path("offices").path(office).toString();
  }
}
