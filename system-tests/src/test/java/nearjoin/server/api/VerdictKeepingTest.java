package nearjoin.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Settings;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import nearjoin.verdicts.store.VerdictStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts while offices are away, and what is left of them after an erasure. */
@SideBySide
class VerdictKeepingTest {
  private static final String PAIR = "office_a=a&id_a=p0&office_b=b&id_b=p0";
  private static final String WORDS = "w0x0 w1x0 w2x0 w3x0 w4x0 w5x0 w6x0 w7x0";
  private static final String CHAIN = "a b c d e f g h i j ";
  private static final String DUPLICATE = "{'finding':'duplicate','note':'Same seal'}";

  private AuditedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
    cluster.putPairs(1);
    cluster.nodes.completeRun("a");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aVerdictThatWaitsForAnOfficeIsPendingEverywhereAndNoBulkVerdictTouchesIt() throws Exception {
    cluster.delete("b", "p0");
    cluster.nodes.completeRun("a");
    cluster.put("b", "p0", "parcel", "more " + WORDS);
    cluster.runUnder("[{'name':'all'}]");
    cluster.nodes.stop("b");
    call("PUT verdicts?run=1&" + PAIR, DUPLICATE);

    assertThat(cluster.get("verdicts?run=3&" + PAIR).path("pending").asBoolean()).isTrue();
    assertThat(cluster.get("clusters?verdict=pending").findValuesAsText("id"))
        .containsExactly("p0");
    assertThat(cluster.get("clusters?verdict=none").findValuesAsText("id")).doesNotContain("p0");
    assertThat(cluster.get("progress").at("/offices/b/pending").asInt()).isOne();
    for (String content : List.of("worklist", "verdicts")) {
      assertThat(cluster.export("content=" + content).body().lines())
          .filteredOn(it -> it.contains("p0"))
          .singleElement()
          .asString()
          .contains("pending");
    }
    cluster.assertRefused(
        cluster.secret,
        "PUT assignments?run=3&" + PAIR,
        "{'assignee':'ada'}",
        409,
        "not known yet");
    assertThat(call("POST verdicts?run=3", "{'finding':'distinct'}").path("saved").asInt())
        .isEqualTo(2);

    cluster.nodes.up();
    TestCluster.await("it is carried", () -> finding("run=3").equals("duplicate"));
  }

  @Test
  void aVerdictThatWasWithdrawnWhilePendingIsNeverFixed() throws Exception {
    cluster.delete("b", "p0");
    cluster.nodes.completeRun("a");
    cluster.put("b", "p0", "parcel", "more " + WORDS);
    cluster.nodes.completeRun("a");
    cluster.nodes.stop("b");
    call("PUT verdicts?run=1&" + PAIR, DUPLICATE);
    call("DELETE verdicts?run=3&" + PAIR, "");
    cluster.nodes.up();
    cluster.delete("b", "p0");
    cluster.nodes.completeRun("a");

    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @Test
  void aVerdictOnRecordsThatWereNotWrittenSinceNeedsNoOffice() throws Exception {
    cluster.put("b", "p0", "parcel", "more " + WORDS);
    cluster.nodes.completeRun("a");
    // Under a new rule, the office names the record by its second write.
    cluster.runUnder("[{'name':'all'}]");
    cluster.nodes.stop("b");
    call("PUT verdicts?run=2&" + PAIR, DUPLICATE);

    assertThat(finding("run=3")).isEqualTo("duplicate");
  }

  @Test
  void aVerdictOnALaterRunNeedsNoOfficeInAnEarlierOneThatHadTheSameRecords() throws Exception {
    cluster.put("b", "p0", "parcel", "more " + WORDS);
    cluster.nodes.completeRun("a");
    cluster.runUnder("[{'name':'all'}]");
    cluster.nodes.stop("b");

    call("PUT verdicts?run=3&" + PAIR, DUPLICATE);

    assertThat(finding("run=2")).isEqualTo("duplicate");
  }

  @Test
  void anInterimResultShowsAndJudgesTheTextThatItsPairHas() throws Exception {
    cluster.put("a", "p0", "parcel", WORDS + " corrected");
    cluster.put("c", "p0", "parcel", WORDS + " corrected");
    long run = cluster.awaitInterimWithout("b", 6);
    String interim = "interim=" + cluster.get("interim").at("/interim/id").asText();

    assertThat(cluster.get("comparison?" + interim + "&" + PAIR).toString())
        .doesNotContain("corrected");
    assertThat(
            cluster
                .export("content=worklist&fields=text&kind=parcel&" + interim)
                .body()
                .lines()
                .skip(1))
        .hasSize(2)
        .allMatch(line -> line.contains("b is down") != line.contains("corrected"));
    call("PUT verdicts?" + interim + "&" + PAIR, DUPLICATE);

    assertThat(finding("run=1")).isEqualTo("duplicate");
    cluster.nodes.up();
    cluster.nodes.awaitEnd("a", run);
    TestCluster.await(
        "it has lapsed", () -> cluster.get("findings?state=reopened").path("total").asInt() == 2);
  }

  @Test
  void aVerdictOnAnInterimClusterThatHasTwoVersionsOfARecordHoldsInTheCompleteRun()
      throws Exception {
    cluster.put("a", "d1", "deed", AuditedCluster.DEED + "Meier edited");
    long run = awaitInterimOfAAndB();
    String interim = "interim=" + cluster.get("interim").at("/interim/id").asText();
    assertThat(call("POST verdicts?kind=deed&" + interim, DUPLICATE).path("saved").asInt()).isOne();
    assertThat(cluster.get("clusters?verdict=duplicate&" + interim).path("items")).hasSize(1);
    assertThat(cluster.get("findings?" + interim).findValuesAsText("records")).containsOnly("3");

    cluster.nodes.up();
    cluster.nodes.awaitEnd("a", run);
    assertThat(cluster.get("findings").findValuesAsText("id")).containsExactly("d1", "d2", "d3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterimClustersVerdictHoldsOnlyIfItsOlderRecordWasNotOutdated(boolean outdated)
      throws Exception {
    putChain();
    if (outdated) {
      cluster.put("a", "left", "chain", CHAIN + "k corrected");
    }
    cluster.put("a", "new", "chain", CHAIN + "m n");
    long run = cluster.awaitInterimWithout("c", 8);
    call("POST verdicts?kind=chain&" + interim(), DUPLICATE);
    assertThat(cluster.get("findings?" + interim()).path("items")).hasSize(4);
    cluster.nodes.up();
    cluster.nodes.awaitEnd("a", run);

    assertThat(cluster.get("findings").path("items")).hasSize(outdated ? 0 : 4);
    assertThat(cluster.get("clusters?verdict=pending").path("items")).hasSize(outdated ? 1 : 0);
  }

  @Test
  void anInterimClusterThatLapsesAtOnceFixesNoRecordThatHadNoFinding() throws Exception {
    putChain();
    call(
        "PUT verdicts?run=2&office_a=a&id_a=left&office_b=c&id_b=middle", "{'finding':'distinct'}");
    cluster.delete("a", "left");
    cluster.put("d", "new", "chain", CHAIN + "m n");
    long run = cluster.awaitInterimWithout("c", 8);
    String chain = cluster.get("clusters?kind=chain&" + interim()).at("/items/0/cluster").asText();
    call("PUT verdicts?cluster=" + chain + "&" + interim(), DUPLICATE);
    TestCluster.await(
        "its pairs are stored",
        () -> StoredWords.knowsAllPartners(cluster.nodes.control("a").verdicts()));
    cluster.nodes.up();
    cluster.nodes.awaitEnd("a", run);

    TestCluster.await(
        "it has lapsed", () -> cluster.get("findings?state=reopened").path("total").asInt() == 3);
    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureSparesAnInterimNoteThatIsOnlyAboutANewerRecord(boolean theRunCompletes)
      throws Exception {
    Retry.Request<ErasureReceipt> rest =
        cluster.nodes.control("a").eraser().begin("a", "d1", "root");
    cluster.put("a", "d1", "deed", AuditedCluster.DEED + "Meier anew");
    awaitInterimOfAAndB();
    String withTheOldText = "office_a=a&id_a=d1&office_b=c&id_b=d3";
    String withTheNew = "office_a=a&id_a=d1&office_b=b&id_b=d2";
    call("PUT verdicts?" + interim() + "&" + withTheOldText, DUPLICATE);
    call("PUT verdicts?" + interim() + "&" + withTheNew, DUPLICATE);
    call("POST verdicts?kind=deed&" + interim(), DUPLICATE);
    if (theRunCompletes) {
      long run = cluster.get("interim").at("/interim/run").asLong();
      cluster.nodes.up();
      assertThat(cluster.nodes.awaitEnd("a", run).published()).isNotNull();
    }

    assertThat(rest.make().notesErased()).as("the old pair's, and the cluster's").isEqualTo(2);
    cluster.nodes.up();
    String next = "verdicts?run=" + cluster.nodes.completeRun("a").run() + "&";
    assertThat(cluster.get(next + withTheNew).at("/verdict/note").asText()).isEqualTo("Same seal");
    assertThat(cluster.get(next + withTheOldText).toString()).doesNotContain("seal");
  }

  @Test
  void anOldPairIsJudgedOnItsOldTextThoughItsCorrectedOfficeHasLeftToo() throws Exception {

    cluster.put("c", "q", "parcel", CHAIN);
    cluster.put("d", "q", "parcel", CHAIN);
    cluster.nodes.completeRun("a");
    cluster.put("d", "q", "parcel", CHAIN + "corrected");
    cluster.put("b", "new", "parcel", "The sign that d has been heard");
    cluster.put("d", "new", "parcel", "The sign that d has been heard");
    cluster.awaitInterimWithout("c", 7);
    // It owns no cell, so it counts as having reached that run.
    cluster.nodes.stop("d");
    cluster.nodes.doWithoutLogWitnesses("a");
    long run = cluster.nodes.startRun("a", Duration.ofMinutes(5));
    TestCluster.await(
        "the next interim result", () -> cluster.get("interim").at("/interim/run").asLong() == run);
    String pair = "&office_a=c&id_a=q&office_b=d&id_b=q";
    call(
        "PUT verdicts?interim=" + cluster.get("interim").at("/interim/id").asText() + pair,
        DUPLICATE);

    cluster.nodes.up();
    cluster.nodes.awaitEnd("a", run);
    assertThat(cluster.get("verdicts?run=2" + pair).at("/verdict/finding").asText())
        .isEqualTo("duplicate");
    assertThat(cluster.get("verdicts?run=" + run + pair).path("verdict").isNull()).isTrue();
  }

  @Test
  void anInterimResultShowsNoUnpairedRecordThatHasTakenAPairedOnesId() throws Exception {
    cluster.put("a", "p0", "parcel", "A private matter");
    cluster.put("a", "new", "parcel", "The sign that a has been heard");
    cluster.put("c", "new", "parcel", "The sign that a has been heard");
    cluster.awaitInterimWithout("b", 6);

    assertThat(
            cluster.get("comparison?interim=true&office_a=a&id_a=p0&office_b=c&id_b=d3").toString())
        .contains("w0x0")
        .doesNotContain("private");
  }

  /** The first pair survives the loss. The second is written again, and the third stays lost. */
  @ParameterizedTest
  @CsvSource({"duplicate, false", "duplicate, true", "distinct, false", "distinct, true"})
  void anAcceptedLossEndsNoVerdictOnUnchangedRecordsAndFixesNothing(
      String finding, boolean whileLost) throws Exception {
    cluster.nodes.stop("b");
    Path early = cluster.nodes.copy("b");
    cluster.nodes.up();
    cluster.putPairs(3);
    cluster.nodes.completeRun("a");
    if (whileLost) {
      cluster.nodes.stop("b");
    }
    call("POST verdicts?run=2&kind=parcel", "{'finding':'" + finding + "'}");
    if (!whileLost) {
      TestCluster.await(
          "the digests are stored",
          () -> StoredWords.areAllRecorded(cluster.nodes.control("a").verdicts()));
      cluster.nodes.stop("b");
    }
    JsonNode entity = cluster.get("entities?office=b&id=p0").path("items");

    cluster.nodes.putBack("b", early);
    cluster.nodes.start("b");
    TestCluster.persistently(() -> cluster.nodes.control("a").acceptLoss("b", "fire"));
    cluster.nodes.up();
    TestCluster.await("b takes writes", cluster.nodes.node("b")::isReady);
    cluster.putPairs(2);
    cluster.nodes.completeRun("a");

    boolean confirmed = finding.equals("duplicate");
    assertThat(finding("run=3")).isEqualTo(finding);
    // Without a digest, nobody can tell whether the text that was written again is the judged one.
    JsonNode again = cluster.get("verdicts?run=3&" + PAIR.replace("p0", "p1"));
    assertThat(again.at("/verdict/finding").asText()).isEqualTo(whileLost ? "" : finding);
    assertThat(again.path("pending").asBoolean()).isEqualTo(whileLost);
    assertThat(cluster.get("entities?office=b&id=p0").path("items"))
        .containsExactlyElementsOf(confirmed ? entity : List.of());
    assertThat(cluster.get("entities?office=b&id=p1").path("items")).hasSize(confirmed ? 1 : 0);
    assertThat(cluster.get("findings?state=fixed").path("items")).isEmpty();
    assertThat(cluster.get("findings?state=unpaired").findValuesAsText("cause"))
        .isEqualTo(Collections.nCopies(confirmed ? 2 : 0, "records_lost"));
  }

  @Test
  void anErasureReachesTheNoteOnALargeClusterThatNoKeptRunHas() throws Exception {
    putCopies(10);
    cluster.put("c", "last", "copy", "all the same words");
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
    cluster.nodes.completeRun("a");
    call("PUT verdicts?run=2&cluster=1", DUPLICATE);
    cluster.delete("a", "copy0");
    cluster.nodes.completeRun("a");
    cluster.nodes.completeRun("a");
    assertThat(cluster.get("findings?state=fixed").findValuesAsText("id")).containsExactly("copy0");
    assertThat(cluster.get("findings?state=reopened").path("total").asInt()).isEqualTo(20);
    VerdictStore verdicts = cluster.nodes.control("a").verdicts();
    TestCluster.await("the digests are stored", () -> StoredWords.areAllRecorded(verdicts));

    assertThat(cluster.nodes.control("a").eraser().erase("c", "last", "root").notesErased())
        .isOne();

    assertThat(cluster.get("findings?state=fixed").findValuesAsText("note")).containsOnly("");
    assertThat(StoredWords.digestsOnDisk(verdicts)).isZero();
  }

  @Test
  void aFindingInABlockNamesAPartnerThatWasNotExcepted() throws Exception {
    putCopies(300);
    cluster.nodes.completeRun("a");
    call("PUT verdicts?run=2&cluster=1", DUPLICATE);
    String first = cluster.get("findings?office=a&limit=1").at("/items/0/id").asText();
    String partner = cluster.get("findings?office=a&limit=1").at("/items/0/other_id").asText();
    call(
        "PUT verdicts?run=2&office_a=a&office_b=b&id_a=" + first + "&id_b=" + partner,
        "{'finding':'distinct'}");

    JsonNode findings = cluster.get("findings?office=a&limit=1000").path("items");
    assertThat(findings).hasSize(300);
    assertThat(findings.findValuesAsText("other_office")).containsOnly("b");
    assertThat(findings.get(0).path("other_id").asText()).isNotEqualTo(partner);
  }

  @Test
  void notesAreErasedWithoutNamingTheRule() throws Exception {
    cluster.runUnder("[{'name':'all'}]");
    call("PUT verdicts?run=2&" + PAIR, DUPLICATE);

    cluster.call(cluster.add(new Credential("root", Role.ADMIN, null)), "DELETE notes?" + PAIR, "");

    assertThat(cluster.get("verdicts?run=2&" + PAIR).toString())
        .contains("duplicate")
        .doesNotContain("seal");
  }

  @Test
  void aVerdictUnderFewerFieldsOnTheSameVersionsIsNotAboutTheWholeText() throws Exception {
    // Results hold a record's kind, so only another field can change under one version's name.
    String remarked =
        "{\"id\":\"p0\",\"text\":\"" + WORDS + "\",\"kind\":\"parcel\",\"remark\":\"%s\"}";
    cluster.put("a", remarked.formatted("filed").getBytes(UTF_8));
    cluster.runUnder("[{'name':'all'}]");
    call("PUT verdicts?run=2&" + PAIR, DUPLICATE);
    cluster.runUnder("[{'name':'all','fields':['text']}]");
    cluster.put("a", remarked.formatted("moved").getBytes(UTF_8));
    cluster.nodes.completeRun("a");
    call("PUT verdicts?run=4&" + PAIR, "{'finding':'distinct'}");
    cluster.put("a", remarked.formatted("filed").getBytes(UTF_8));
    cluster.runUnder("[{'name':'all'}]");

    for (String run : List.of("run=2", "run=5")) {
      TestCluster.await("it holds in " + run, () -> finding(run).equals("duplicate"));
    }
    assertThat(finding("run=4")).isEqualTo("distinct");
  }

  @Test
  void anAssignmentUnderFewerFieldsLeavesTheVerdictOnTheWholeText() throws Exception {
    call("PUT verdicts?run=1&" + PAIR, DUPLICATE);
    cluster.put("a", "p0", "edited", WORDS);
    cluster.runUnder("[{'name':'texts','fields':['text']}]");
    TestCluster.await("it is carried", () -> finding("run=2").equals("duplicate"));
    call("PUT assignments?run=2&" + PAIR, "{'assignee':'ada'}");

    cluster.put("a", "p0", "parcel", WORDS);
    cluster.runUnder("[]");
    TestCluster.await(
        "it holds on its own tokens",
        () -> finding("run=1").equals("duplicate") && finding("run=3").equals("duplicate"));
  }

  @Test
  void anAssignmentIsItsAssignersAndLeavesTheRevision() throws Exception {
    String bo = cluster.add(new Credential("bo", Role.AUDITOR, null));
    JsonNode revision = call("PUT verdicts?run=1&" + PAIR, DUPLICATE).path("revision");
    cluster.call(bo, "PUT assignments?run=1&" + PAIR, "{'assignee':'bo'}");
    call("DELETE verdicts?run=1&revision=" + revision + "&" + PAIR, "");
    assertThat(call("POST verdicts?run=1&kind=parcel", "{'assignee':'ada'}").path("saved").asInt())
        .isOne();
    cluster.call(bo, "PUT assignments?run=1&" + PAIR, "{'assignee':''}");

    assertThat(
            cluster
                .get("verdicts?run=1&" + PAIR)
                .path("history")
                .valueStream()
                .map(it -> it.path("kind").asText() + " by " + it.path("by").asText()))
        .containsExactly(
            "given by ada",
            "assigned by bo",
            "withdrawn by ada",
            "assigned by ada",
            "assigned by bo");
  }

  /** Only the record in the middle matches the others. */
  private void putChain() throws Exception {
    cluster.put("a", "left", "chain", CHAIN + "k l");
    cluster.put("c", "middle", "chain", CHAIN);
    cluster.put("b", "right", "chain", CHAIN + "m n");
    cluster.nodes.completeRun("a");
  }

  /** An earlier interim result may have as many pairs, but one of these offices as it was. */
  private long awaitInterimOfAAndB() throws Exception {
    cluster.put("a", "new", "parcel", "The sign that both have been heard");
    cluster.put("b", "new", "parcel", "The sign that both have been heard");
    return cluster.awaitInterimWithout("c", 6);
  }

  private String interim() throws Exception {
    return "interim=" + cluster.get("interim").at("/interim/id").asText();
  }

  private void putCopies(int inEachOffice) throws InterruptedException {
    for (String office : List.of("a", "b")) {
      cluster
          .nodes
          .node(office)
          .store()
          .write(
              IntStream.range(0, inEachOffice)
                  .mapToObj(
                      at ->
                          Json.object()
                              .put("id", "copy" + at)
                              .put("kind", "copy")
                              .put("text", "all the same words"))
                  .map(it -> Change.put(ValidRecord.parse(Json.bytes(it))))
                  .toList());
    }
  }

  private String finding(String source) throws Exception {
    return cluster.get("verdicts?" + source + "&" + PAIR).at("/verdict/finding").asText();
  }

  private JsonNode call(String call, String body) throws Exception {
    return cluster.call(cluster.secret, call, body);
  }
}
