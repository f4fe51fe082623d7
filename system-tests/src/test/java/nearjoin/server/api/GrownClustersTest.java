package nearjoin.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.verdicts.StoredWords;
import nearjoin.verdicts.model.Fact;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.store.VerdictStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new member of a judged cluster reopens only itself. */
@SideBySide
class GrownClustersTest {
  private static final String WORDS = "a b c d e f g h i j k l";
  private static final String DUPLICATE = "{'finding':'duplicate','note':'the first'}";
  private static final String DISTINCT = "{'finding':'distinct'}";

  private AuditedCluster cluster;
  private long run;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new AuditedCluster(folder, false);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** An event names 16 records, and 150 form a block. */
  @ParameterizedTest
  @ValueSource(ints = {8, 20, 150})
  void theConfirmedFindingsOfTheOthersStand(int copies) throws Exception {
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
    judgeCopies(copies, DUPLICATE);
    JsonNode before = cluster.get("findings?limit=100").path("items");
    for (int night = 0; night < 3; night++) {
      grow("new" + night);
    }
    cluster.put("a", "m0", "copy", "l " + WORDS);
    complete();

    JsonNode findings = cluster.get("findings?limit=100");
    assertThat(findings.path("total").asInt()).isEqualTo(copies);
    assertThat(findings.findValuesAsText("other_id")).allMatch(it -> it.startsWith("m"));
    assertThat(findings.findValues("verdict")).containsOnly(before.at("/0/verdict"));
    assertThat(ids("reopened")).isEmpty();
    assertThat(ids("fixed")).isEmpty();
    JsonNode open = cluster.get("clusters?verdict=none&kind=copy").at("/items/0");
    assertThat(open.at("/judged_earlier/duplicate").asInt()).isEqualTo(copies);
    assertThat(cluster.get("clusters/" + open.path("cluster")).at("/suggested/id_a").asText())
        .startsWith("new");
    assertThat(cluster.export("content=verdicts&format=jsonl").body().lines())
        .singleElement()
        .asString()
        .contains("\"subject\":\"part\"", "\"records\":" + copies, "the first");

    String clerk = cluster.add(new Credential("cleo", Role.CLERK, "a"));
    cluster.call(clerk, "GET comparison?office_a=a&id_a=m0&office_b=b&id_b=m1", "");
    cluster.assertRefused(
        clerk, "GET comparison?office_a=a&id_a=m0&office_b=d&id_b=new0", "", 403, "only confirmed");
  }

  @Test
  void theyAreStillFixedAndReopenedAsWithoutIt() throws Exception {
    judgeCopies(3, DUPLICATE);
    grow("new");
    cluster.delete("c", "m2");
    complete();

    assertThat(ids("confirmed")).isEmpty();
    assertThat(ids("fixed")).containsExactly("m2");
    assertThat(ids("reopened")).containsExactly("m0", "m1");
  }

  @Test
  void aVerdictOnTheGrownClusterComesFirst_alsoOnceThatHasGrown() throws Exception {
    judgeCopies(3, DUPLICATE);
    grow("new");
    assertThat(
            cluster
                .call(cluster.secret, "POST verdicts?kind=copy&run=" + run, DISTINCT)
                .path("pairs_differ")
                .asInt())
        .isOne();
    String whole = wholeCluster();
    cluster.call(cluster.secret, "PUT " + whole, "{'finding':'unsure'}");
    assertThat(ids("confirmed")).hasSize(3);
    cluster.call(cluster.secret, "PUT " + whole, DISTINCT);
    assertThat(ids("confirmed")).isEmpty();

    grow("newer");
    assertThat(ids("confirmed")).isEmpty();
    assertThat(cluster.get("clusters?kind=copy").at("/items/0/judged_earlier").toString())
        .isEqualTo("{\"distinct\":4}");
    cluster.delete("c", "m2");
    complete();
    assertThat(ids("fixed")).isEmpty();
    assertThat(ids("reopened")).isEmpty();
  }

  /** Each of the new records may be the one under which the larger cluster's verdict is filed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void anOverruledConfirmationStaysSoWhenTheNewMembersChange(int members) throws Exception {
    judgeCopies(3, DUPLICATE);
    for (int member = 1; member < members; member++) {
      cluster.put("d", "new" + member, "copy", WORDS);
    }
    grow("new");
    String whole = wholeCluster();
    cluster.call(cluster.secret, "PUT " + whole, DISTINCT);
    cluster.put("d", "new", "copy", WORDS + " m");
    for (int member = 1; member < members; member++) {
      cluster.delete("d", "new" + member);
    }
    complete();

    assertThat(ids("confirmed")).isEmpty();
    assertThat(cluster.get("clusters?verdict=none&kind=copy").path("items"))
        .singleElement()
        .matches(it -> !it.has("judged_earlier"));
    cluster.call(cluster.secret, "DELETE " + whole, "");
    assertThat(ids("confirmed")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 20})
  void aPartCanBeWithdrawnOnceItsRunIsGone(int copies) throws Exception {
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
    judgeCopies(copies, DUPLICATE);
    String judged = wholeCluster();
    grow("new");
    cluster.put("a", "m0", "copy", "l " + WORDS);
    complete();
    assertThat(cluster.send(cluster.secret, "DELETE " + judged, "").statusCode()).isEqualTo(404);
    String parts = wholeCluster() + "&parts=true";
    String limited = cluster.add(Credential.of("dee", Role.AUDITOR, List.of("d"), null));
    cluster.assertRefused(limited, "DELETE " + parts, "", 403, "limited to d");
    cluster.assertRefused(cluster.secret, "DELETE " + parts + "&revision=0", "", 400, "revision");

    String admin = cluster.add(new Credential("boss", Role.ADMIN, null));
    cluster.call(admin, "DELETE " + parts.replace("verdicts", "notes"), "");
    assertThat(cluster.get("findings").toString()).doesNotContain("the first");
    assertThat(ids("confirmed")).hasSize(copies);
    cluster.call(cluster.secret, "DELETE " + parts, "");

    for (int night = 0; night < 4; night++) {
      for (String state : List.of("confirmed", "reopened", "fixed")) {
        assertThat(ids(state)).as(state).isEmpty();
      }
      assertThat(cluster.get("clusters?kind=copy").at("/items/0").has("judged_earlier")).isFalse();
      cluster.put("b", "m1", "copy", "k ".repeat(night + 1) + WORDS);
      complete();
    }
  }

  @Test
  void withdrawingThePartsRevivesNoOverruledOneAndLeavesPairsAndTheWhole() throws Exception {
    judgeCopies(3, DUPLICATE);
    grow("new");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);
    grow("newer");
    String pair = "verdicts?office_a=a&id_a=m0&office_b=d&id_b=newer&run=" + run;
    cluster.call(cluster.secret, "PUT " + pair, DUPLICATE);
    cluster.call(cluster.secret, "PUT " + wholeCluster(), "{'finding':'unsure'}");
    cluster.assertRefused(cluster.secret, "DELETE " + pair + "&parts=true", "", 400, "parts");

    JsonNode whole = cluster.call(cluster.secret, "DELETE " + wholeCluster() + "&parts=true", "");

    assertThat(whole.at("/verdict/finding").asText()).isEqualTo("unsure");
    assertThat(ids("confirmed")).containsExactlyInAnyOrder("m0", "newer");
  }

  @Test
  void anErasureOfTheNewMemberLeavesThem() throws Exception {
    judgeCopies(3, DUPLICATE);
    grow("new");
    cluster.erase("d", "new");
    assertThat(cluster.get("findings").findValuesAsText("note"))
        .hasSize(3)
        .containsOnly("the first");
  }

  @Test
  void anOverruledConfirmationDoesNotReturnWithItsClusterUntilItIsGivenAgain() throws Exception {
    judgeCopies(3, DUPLICATE);
    grow("new");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);
    cluster.delete("d", "new");
    complete();
    assertThat(ids("confirmed")).isEmpty();

    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);
    assertThat(ids("confirmed")).hasSize(3);
  }

  @Test
  void distinctThatIsGivenAgainVoidsAConfirmationInBetween() throws Exception {
    judgeCopies(3, DISTINCT);
    grow("new");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);
    cluster.delete("d", "new");
    complete();

    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);
    grow("new");

    assertThat(ids("confirmed")).isEmpty();
  }

  @Test
  void aRetryOfTheFirstDistinctVoidsNothing() throws Exception {
    judgeCopies(3, DISTINCT);
    String first = wholeCluster();
    cluster.call(cluster.secret, "PUT " + first, DISTINCT);
    grow("new");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);

    cluster.call(cluster.secret, "PUT " + first + "&revision=0", DISTINCT);

    assertThat(ids("confirmed")).hasSize(4);
    assertThat(cluster.get(first).path("history")).hasSize(1);
  }

  @Test
  void distinctOnTheGrownClusterVoidsAConfirmedClusterOfTwo() throws Exception {
    judgeCopies(2, DUPLICATE);
    grow("new");
    assertThat(ids("confirmed")).hasSize(2);
    String grown = wholeCluster();

    cluster.call(cluster.secret, "PUT " + grown, DISTINCT);

    assertThat(ids("confirmed")).isEmpty();
    complete();
    assertThat(cluster.get("entities?office=a&id=m0").path("items")).isEmpty();
    grown = wholeCluster();
    cluster.delete("d", "new");
    complete();
    assertThat(ids("confirmed")).isEmpty();
    cluster.call(cluster.secret, "DELETE " + grown, "");
    assertThat(ids("confirmed")).hasSize(2);
  }

  @Test
  void butNotOnceThatPairIsConfirmedWithinIt() throws Exception {
    judgeCopies(2, DUPLICATE);
    grow("new");
    cluster.call(
        cluster.secret, "PUT verdicts?office_a=a&id_a=m0&office_b=b&id_b=m1&run=" + run, DUPLICATE);

    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);

    assertThat(ids("confirmed")).containsExactly("m0", "m1");
  }

  @Test
  void distinctOnAClusterOfTwoVoidsALargerOnesConfirmation() throws Exception {
    voidThreeThroughTwo();
  }

  @ParameterizedTest
  @ValueSource(strings = {DISTINCT, "{'finding':'distinct','note':'twins'}"})
  void itStaysVoidWhenThatDistinctIsSavedAgainWithinIt(String again) throws Exception {
    voidThreeThroughTwo();

    cluster.call(cluster.secret, "PUT " + firstPair(), again);
    assertThat(ids("confirmed")).isEmpty();
    cluster.call(cluster.secret, "PUT " + firstPair(), "{'finding':'distinct','note':'sure'}");
    complete();
    assertThat(ids("confirmed")).isEmpty();

    cluster.call(cluster.secret, "DELETE " + firstPair(), "");
    assertThat(ids("confirmed")).hasSize(3);
  }

  @Test
  void butSavingItWithinAClusterThatWasConfirmedAnewVoidsNothing() throws Exception {
    voidThreeThroughTwo();
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);

    cluster.call(cluster.secret, "PUT " + firstPair(), "{'finding':'distinct','note':'twins'}");

    assertThat(ids("confirmed")).hasSize(3);
  }

  /** A verdict lists 16 partners of a record, and 150 form a block. */
  @ParameterizedTest
  @CsvSource({"17, y z, false", "17, w x, true", "150, y z, false", "150, w x, true"})
  void twoRecordsWithManyPartnersVoidOnlyIfTheyWerePaired(int many, String own, boolean paired)
      throws Exception {
    cluster.put("a", "m0", "copy", WORDS + " w x");
    cluster.put("b", "m1", "copy", WORDS + " w x");
    replacePartners(many, "second", "first");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);
    List<String> confirmed = ids("confirmed");
    cluster.put("b", "m1", "copy", WORDS + " " + own);
    replacePartners(many, "first", "second");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);

    cluster.put("b", "m1", "copy", WORDS + " w x");
    replacePartners(many, "second", "first");

    assertThat(ids("confirmed")).isEqualTo(paired ? List.of() : confirmed);
    assertThat(cluster.get("findings").path("total").asInt()).isEqualTo(paired ? 0 : many + 2);
  }

  /** With two words of their own each, m0 and m1 match the plain words, but not each other. */
  @ParameterizedTest
  @CsvSource({"y z, y z", "w x, y z", "y z, w x"})
  void twoSharedRecordsVoidNothingUnlessBothClustersPairThem(String confirmed, String distinct)
      throws Exception {
    cluster.put("a", "m0", "copy", WORDS + " w x");
    cluster.put("b", "m1", "copy", WORDS + " " + confirmed);
    grow("first");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);
    cluster.delete("d", "first");
    cluster.put("b", "m1", "copy", WORDS + " " + distinct);
    grow("second");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);

    cluster.delete("d", "second");
    cluster.put("b", "m1", "copy", WORDS + " " + confirmed);
    grow("first");

    assertThat(ids("confirmed")).containsExactly("m0", "m1", "first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDistinctPartHidesNoReopenedFindingWithANewMember(boolean whole) throws Exception {
    judgeCopies(3, DISTINCT);
    grow("new");
    String pair = "verdicts?office_a=a&id_a=m0&office_b=d&id_b=new&run=" + run;
    cluster.call(cluster.secret, "PUT " + (whole ? wholeCluster() : pair), DUPLICATE);

    cluster.put("d", "new", "copy", WORDS + " m");
    complete();

    assertThat(ids("reopened"))
        .isEqualTo(whole ? List.of("m0", "m1", "m2", "new") : List.of("m0", "new"));
    assertThat(cluster.get("findings?state=reopened&office=a").findValuesAsText("other_id"))
        .containsExactly("new");
  }

  @Test
  void aNewConfirmationIsReopenedWhenTheTextOfAVoidOneReturns() throws Exception {
    voidThreeThroughTwo();
    cluster.put("c", "m2", "copy", WORDS + " m");
    complete();
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);

    cluster.put("c", "m2", "copy", WORDS);
    complete();

    assertThat(ids("confirmed")).isEmpty();
    assertThat(ids("reopened")).containsExactly("m0", "m1", "m2");
  }

  @Test
  void theLeaderLearnsThePairsOfADistinctClusterFromAnEarlierRelease() throws Exception {
    judgeCopies(3, "{'finding':'unsure'}");
    Occurrence three = clusterOfCopies();

    saveAsAnEarlierRelease(eventOn(three, Verdict.Finding.DISTINCT));

    VerdictStore store = cluster.nodes.control("a").verdicts();
    TestCluster.await(
        "its pairs are logged",
        () -> store.view().on(three).standing().getLast().allPairs().isPresent());
  }

  /** The distinct cluster did not pair m0 with m1, but nothing is left that could tell so. */
  @Test
  void ifNoKeptRunShowsItAConfirmationWithTwoOfItsRecordsGoesBackToAnAuditor() throws Exception {
    cluster
        .nodes
        .control("a")
        .changeSettings(it -> new Settings(it.match(), null, 2, it.deadlineSeconds()));
    cluster.put("a", "m0", "copy", WORDS + " w x");
    cluster.put("b", "m1", "copy", WORDS + " w x");
    grow("first");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);
    cluster.delete("d", "first");
    cluster.put("b", "m1", "copy", WORDS + " y z");
    grow("second");
    VerdictEvent distinct = eventOn(clusterOfCopies(), Verdict.Finding.DISTINCT);
    cluster.delete("d", "second");
    cluster.put("b", "m1", "copy", WORDS + " w x");
    grow("first");
    complete();

    saveAsAnEarlierRelease(distinct);
    complete();

    assertThat(ids("confirmed")).isEmpty();
    assertThat(cluster.get("clusters?kind=copy&verdict=none").path("items")).hasSize(1);
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DUPLICATE);
    assertThat(ids("confirmed")).containsExactly("m0", "m1", "first");
  }

  /** Its auditor was promised that, since such a cluster and its pair shared one verdict. */
  @Test
  void anEarlierReleasesConfirmationOfTwoOutlastsDistinctOnTheGrownCluster() throws Exception {
    cluster.put("a", "m0", "copy", WORDS);
    cluster.put("b", "m1", "copy", WORDS);
    complete();
    saveAsAnEarlierRelease(eventOn(clusterOfCopies(), Verdict.Finding.DUPLICATE));
    grow("new");

    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);

    assertThat(ids("confirmed")).containsExactly("m0", "m1");
  }

  @Test
  void aConfirmationKnowsItsPairsBeforeItsResultCanGo() throws Exception {
    judgeCopies(3, DUPLICATE);

    assertThat(
            cluster
                .nodes
                .control("a")
                .verdicts()
                .view()
                .changedAfter(0)
                .flatMap(it -> it.standing().stream()))
        .singleElement()
        .matches(it -> it.event().fact(Fact.FewPartners.class).orElseThrow().byPlace().size() == 3);
  }

  @Test
  void norDoesItGiveFixedOrReopenedFindings() throws Exception {
    judgeCopies(3, DUPLICATE);
    grow("new");
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);
    cluster.put("d", "new", "copy", WORDS + " m");
    complete();
    cluster.delete("c", "m2");
    complete();

    assertThat(ids("fixed")).isEmpty();
    assertThat(ids("reopened")).isEmpty();
  }

  @Test
  void anEditInAnAssignedClusterDoesNotHideItsDistinctPartFromTheEntities() throws Exception {
    judgeCopies(3, DISTINCT);
    grow("new");
    cluster.call(
        cluster.secret,
        "PUT " + wholeCluster().replace("verdicts", "assignments"),
        "{'assignee':'ada'}");
    cluster.put("d", "new", "copy", WORDS + " m");
    complete();

    assertThat(cluster.get("entities?conflict=true").path("total").asInt()).isOne();
  }

  @Test
  void judgeAllLeavesOutAClusterWithAnUnsurePart() throws Exception {
    judgeCopies(3, "{'finding':'unsure','note':'twins?'}");
    grow("new");

    assertThat(
            cluster
                .call(cluster.secret, "POST verdicts?kind=copy&run=" + run, DUPLICATE)
                .path("pairs_differ")
                .asInt())
        .isOne();
    assertThat(ids("confirmed")).isEmpty();
    assertThat(cluster.get("clusters?kind=copy").at("/items/0/judged_earlier/unsure").asInt())
        .isEqualTo(3);
    assertThat(cluster.get(wholeCluster()).at("/parts/0/history/0/verdict/note").asText())
        .isEqualTo("twins?");
  }

  @Test
  void judgeAllTouchesNoClusterThatAPairsVerdictHasBroughtIntoTheList() throws Exception {
    complete();
    JsonNode seen = cluster.get("clusters?verdict=pairs");
    cluster.call(
        cluster.secret, "PUT verdicts?run=1&office_a=a&id_a=d1&office_b=b&id_b=d2", DUPLICATE);

    cluster.assertRefused(
        cluster.secret,
        "POST verdicts?run=1&verdict=pairs&revision=" + seen.path("revision"),
        DUPLICATE,
        409,
        "The list has changed");
    assertThat(ids("confirmed")).containsExactly("d1", "d2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"confirmed", "reopened", "fixed"})
  void aNoteIsErasedWhateverBecameOfItsCluster(String state) throws Exception {
    judgeCopies(3, DUPLICATE);
    if (state.equals("confirmed")) {
      cluster.put("d", "new", "copy", WORDS);
    } else {
      cluster.delete("c", "m2");
    }
    if (state.equals("fixed")) {
      cluster.delete("b", "m1");
    }
    complete();
    String subject =
        state.equals("fixed")
            ? "notes?office_a=a&id_a=m0&office_b=b&id_b=m1"
            : wholeCluster().replace("verdicts", "notes");

    cluster.call(cluster.add(new Credential("boss", Role.ADMIN, null)), "DELETE " + subject, "");

    assertThat(cluster.get("findings?state=" + state).findValuesAsText("note")).containsOnly("");
  }

  private void judgeCopies(int copies, String verdict) throws Exception {
    for (int copy = 0; copy < copies; copy++) {
      cluster.put(Character.toString('a' + copy % 3), "m" + copy, "copy", WORDS);
    }
    complete();
    cluster.call(cluster.secret, "POST verdicts?kind=copy&run=" + run, verdict);
  }

  private String wholeCluster() throws Exception {
    return "verdicts?run=%d&cluster=%s"
        .formatted(run, cluster.get("clusters?kind=copy").at("/items/0/cluster"));
  }

  private Occurrence clusterOfCopies() throws Exception {
    var pinned = cluster.nodes.node("a").openResult(OptionalLong.empty());
    int number = cluster.get("clusters?kind=copy").at("/items/0/cluster").asInt();
    return new RunSubjects(pinned.report(), pinned.result())
        .occurrence(pinned.result().clusters().get(number).records());
  }

  private VerdictEvent eventOn(Occurrence subject, Verdict.Finding finding) {
    Verdict old = new Verdict(finding, "", "ada", Instant.now(), run, null);
    return VerdictEvent.on(subject, VerdictEvent.Kind.GIVEN, old.by(), old.at(), old);
  }

  /** It is without the facts of cluster version 4. */
  private void saveAsAnEarlierRelease(VerdictEvent event) throws Exception {
    VerdictStore store = cluster.nodes.control("a").verdicts();
    TestCluster.await("it is saved", () -> store.append(store.view(), run, List.of(event)) == 1);
  }

  private void voidThreeThroughTwo() throws Exception {
    judgeCopies(3, DUPLICATE);
    cluster.delete("c", "m2");
    complete();
    cluster.call(cluster.secret, "PUT " + wholeCluster(), DISTINCT);

    cluster.put("c", "m2", "copy", WORDS);
    complete();

    assertThat(ids("confirmed")).isEmpty();
  }

  private String firstPair() {
    return "verdicts?office_a=a&id_a=m0&office_b=b&id_b=m1&run=" + run;
  }

  private void replacePartners(int many, String old, String fresh) throws Exception {
    for (int partner = 0; partner < many; partner++) {
      cluster.delete("d", old + partner);
      cluster.put("d", fresh + partner, "copy", WORDS);
    }
    complete();
  }

  private void grow(String id) throws Exception {
    cluster.put("d", id, "copy", WORDS);
    complete();
  }

  private void complete() throws Exception {
    run = cluster.nodes.completeRun("a").run();
    RunLog log = StoredWords.logOf(cluster.nodes.control("a").verdicts());
    TestCluster.await(
        "the verdicts are carried",
        () ->
            log.read(
                it ->
                    it.verdictLog().head().serial() == 0
                        || it.verdictLog().head().carriedRun() == run));
  }

  private List<String> ids(String state) throws Exception {
    return cluster.get("findings?state=" + state).findValuesAsText("id");
  }
}
