package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.query.Result;
import nearjoin.server.node.voter.PinnedInterim;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is new counts against the night before, whatever was tried in between. */
class NewClustersTest extends ScheduledCluster {
  private static final Rule TRIED =
      new Rule("tried", Map.of(), Map.of(), null, null, Threshold.parse("0.9"), null);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void rulesThatWereTriedInARerunChangeNothing(int rerunsAfterwards) throws Exception {
    try (TestCluster cluster = afterTwoNights()) {
      filePair(cluster, 3);
      change(cluster, old -> old.withRules(List.of(TRIED)));
      cluster.completeRun("a");
      change(cluster, old -> old.withRules(List.of()));
      for (int rerun = 0; rerun < rerunsAfterwards; rerun++) {
        assertThat(newIn(cluster, cluster.completeRun("a"))).containsExactly("id2", "id3");
      }

      RunReport night = night(cluster);

      assertThat(night.facts().newPairs()).isEqualTo(1);
      assertThat(newIn(cluster, night)).containsExactly("id3");
    }
  }

  @Test
  void aThresholdThatWasTriedInARerunMakesNothingNew() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).up()) {
      schedule(cluster, 7);
      put(cluster, "d", "id1", "one two three four five six", "");
      put(cluster, "e", "id1", "one two three four five", "");
      assertThat(newIn(cluster, night(cluster))).containsExactly("id1");
      match(cluster, "0.9", List.of());
      assertThat(cluster.completeRun("a").facts().pairs()).isZero();
      match(cluster, "0.8", List.of());

      assertThat(newIn(cluster, night(cluster))).isEmpty();
    }
  }

  @Test
  void anEditThatOnlyARerunSawMakesNothingNew() throws Exception {
    try (TestCluster cluster = afterAnEditThatWasUndone()) {
      filePair(cluster, 3);
      assertThat(newIn(cluster, cluster.completeRun("a"))).containsExactly("id2", "id3");

      assertThat(newIn(cluster, night(cluster))).containsExactly("id3");
    }
  }

  @Test
  void alsoIfItsOfficeLeavesBeforeItIsAsked() throws Exception {
    try (TestCluster cluster = afterAnEditThatWasUndone()) {
      cluster.network.intercept(
          (_, _, route) ->
              route.equals(TokenDigests.CALL.route()) ? Verdict.LOSE_REQUEST : Verdict.DELIVER);

      assertThat(newIn(cluster, night(cluster))).isEmpty();
    }
  }

  @Test
  void andInAnInterimResult() throws Exception {
    try (TestCluster cluster = afterAnEditThatWasUndone()) {
      cluster.stop("f");

      beginNight(cluster);
      await("there is an interim result", () -> hasInterim(cluster));

      assertThat(newIn(persistently(cluster.node("a")::openInterim).result())).isEmpty();
    }
  }

  @Test
  void norIsItsRecordNewInARerunThatAddsToItsCluster() throws Exception {
    try (TestCluster cluster = afterAnEditThatWasUndone()) {
      cluster.write("f", "id1", 1);

      long rerun = cluster.completeRun("a").run();

      Result result =
          persistently(() -> cluster.node("a").openResult(OptionalLong.of(rerun))).result();
      assertThat(List.of("d", "e", "f"))
          .filteredOn(
              office -> result.isFresh(result.records().withId(office, "id1").orElseThrow()))
          .containsExactly("f");
    }
  }

  @Test
  void anEditThatIsUndoneAfterItsNightIsNotNewInARerunButIsInTheNextNight() throws Exception {
    try (TestCluster cluster = afterTwoNights()) {
      put(cluster, "e", "id1", "a slip", "");
      night(cluster);
      cluster.write("e", "id1", 1);

      assertThat(newIn(cluster, cluster.completeRun("a"))).isEmpty();
      assertThat(newIn(cluster, cluster.completeRun("a"))).isEmpty();
      assertThat(newIn(cluster, night(cluster))).containsExactly("id1");
    }
  }

  @Test
  void aCopyThatOnlyARerunSawMakesNothingNewInTheNextNightsInterimResult() throws Exception {
    try (TestCluster cluster = afterTwoNights()) {
      cluster.write("a", "id1", 1);
      cluster.completeRun("a");
      put(cluster, "a", "id1", "another deed", "");
      filePair(cluster, 3);
      cluster.completeRun("a");
      cluster.stop("f");

      beginNight(cluster);
      await("there is an interim result", () -> hasInterim(cluster));

      assertThat(newIn(persistently(cluster.node("a")::openInterim).result()))
          .containsExactly("id3");
    }
  }

  @Test
  void aClusterOfTheOldSizeWithOtherRecordsIsNew() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).up()) {
      put(cluster, "d", "id1", "ada", "north");
      put(cluster, "d", "id2", "bob", "south");
      put(cluster, "d", "id3", "cy", "east");
      put(cluster, "e", "id1", "ada", "south");
      put(cluster, "e", "id2", "bob", "north");
      put(cluster, "e", "id3", "cy", "east");
      match(cluster, "0.8", List.of("owner"));
      cluster.completeRun("a");
      match(cluster, "0.8", List.of("parcel"));

      assertThat(newIn(cluster, cluster.completeRun("a"))).containsExactly("id1", "id2");
    }
  }

  @Test
  void whatARerunFoundIsNewInTheNextNightsInterimResult() throws Exception {
    try (TestCluster cluster = afterTwoNights()) {
      filePair(cluster, 3);
      cluster.completeRun("a");
      cluster.stop("f");

      beginNight(cluster);
      await("there is an interim result", () -> hasInterim(cluster));

      PinnedInterim interim = persistently(cluster.node("a")::openInterim);
      assertThat(interim.nightBefore()).isEqualTo(2);
      assertThat(newIn(interim.result())).containsExactly("id3");
    }
  }

  @Test
  void anAbsentOfficesPairsAreInTheInterimResultAfterAChangeOfRules() throws Exception {
    try (TestCluster cluster = afterTwoNights()) {
      change(cluster, old -> old.withRules(List.of(TRIED)));
      cluster.stop("e");

      beginNight(cluster);
      await("there is an interim result", () -> hasInterim(cluster));

      Result interim = persistently(cluster.node("a")::openInterim).result();
      assertThat(interim.clusters().count()).isEqualTo(2);
    }
  }

  @Test
  void butNotThoseBelowARaisedThresholdAndTheLabelNamesARuleThatReadsOtherwise() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 6, 3).up()) {
      schedule(cluster, 7);
      for (String office : List.of("d", "e", "f")) {
        put(cluster, office, "close", "ada lovelace", "north field");
      }
      put(cluster, "d", "far", "one two three four five", "six");
      put(cluster, "e", "far", "one two three four five", "");
      assertThat(night(cluster).facts().pairs()).isEqualTo(4);
      Rule owners = new Rule("owners", Map.of(), Map.of(), List.of("owner"), null, null, null);
      change(cluster, old -> old.withRules(List.of(TRIED, owners)));
      put(cluster, "f", "close", "corrected since", "");
      cluster.stop("e");
      beginNight(cluster);
      await(
          "it lacks only e",
          () ->
              hasInterim(cluster)
                  && cluster.node("a").openInterim().facts().lackingOffices().equals(List.of("e")));

      PinnedInterim interim = persistently(cluster.node("a")::openInterim);
      Result tried = interim.result().ofRule("tried");
      List<String> pairs = new ArrayList<>();
      tried.forEachPair(
          (a, b, _, _) ->
              pairs.add(
                  tried.records().office(a) + tried.records().office(b) + tried.records().id(a)));
      assertThat(pairs).containsExactlyInAnyOrder("declose", "efclose");
      assertThat(interim.result().ofRule("owners").summary().pairs()).isZero();
      assertThat(interim.rulesAfresh()).containsExactly("owners");
      assertThat(interim.facts().behind()).isEqualTo(Map.of("e", 1L));
    }
  }

  @Test
  void aRecordThatIsWrittenAgainAfterALossIsNew() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).up()) {
      filePair(cluster, 1);
      cluster.stop("e");
      Path old = cluster.copy("e");
      cluster.up();
      filePair(cluster, 2);
      cluster.completeRun("a");
      cluster.stop("e");
      cluster.putBack("e", old);
      cluster.start("e");
      persistently(() -> cluster.control("a").acceptLoss("e", "fire"));
      await("e takes writes", cluster.node("e")::isReady);

      cluster.write("e", "id2", 2);

      assertThat(newIn(cluster, cluster.completeRun("a"))).containsExactly("id2");
    }
  }

  private TestCluster afterTwoNights() throws Exception {
    TestCluster cluster = new TestCluster(folder, 6, 3).up();
    schedule(cluster, 7);
    for (int deed = 1; deed <= 2; deed++) {
      filePair(cluster, deed);
      night(cluster);
    }
    return cluster;
  }

  /** A rerun has seen the edit. */
  private TestCluster afterAnEditThatWasUndone() throws Exception {
    TestCluster cluster = afterTwoNights();
    put(cluster, "e", "id1", "a slip", "");
    cluster.completeRun("a");
    cluster.write("e", "id1", 1);
    return cluster;
  }

  private static void filePair(TestCluster cluster, int deed) throws Exception {
    cluster.write("d", "id" + deed, deed);
    cluster.write("e", "id" + deed, deed);
  }

  private static void put(
      TestCluster cluster, String office, String id, String owner, String parcel) throws Exception {
    byte[] json = Json.MAPPER.writeValueAsBytes(Map.of("id", id, "owner", owner, "parcel", parcel));
    cluster.node(office).store().write(List.of(Change.put(ValidRecord.parse(json))));
  }

  private static void match(TestCluster cluster, String threshold, List<String> fields)
      throws Exception {
    MatchSettings match =
        new MatchSettings(Threshold.parse(threshold), MatchSettings.DEFAULT.tokeniser(), fields);
    change(
        cluster, old -> new Settings(match, old.nightly(), old.keepRuns(), old.deadlineSeconds()));
  }

  private static boolean hasInterim(TestCluster cluster) throws InterruptedException {
    try {
      return cluster.node("a").openInterim() != null;
    } catch (NearjoinException _) {
      return false;
    }
  }

  private static List<String> newIn(TestCluster cluster, RunReport run) throws Exception {
    return newIn(
        persistently(() -> cluster.node("a").openResult(OptionalLong.of(run.run()))).result());
  }

  /** An id from each new cluster. */
  private static List<String> newIn(Result result) {
    return IntStream.rangeClosed(1, result.clusters().count())
        .filter(result.clusters()::isFresh)
        .mapToObj(number -> result.records().id(result.clusters().get(number).records()[0]))
        .sorted()
        .toList();
  }
}
