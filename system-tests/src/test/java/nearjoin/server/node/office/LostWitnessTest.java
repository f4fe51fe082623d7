package nearjoin.server.node.office;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static nearjoin.server.node.office.WitnessesTest.save;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Panels;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.witness.Evidence;
import nearjoin.cluster.witness.Inquiry;
import nearjoin.cluster.witness.Testimony;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.FaultyDisk;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SideBySide
class LostWitnessTest {
  @TempDir Path folder;

  @Test
  void anOfficeThatLacksTwoWitnessesIsNotAskedUntilOneIsBack() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).withHubs(5, 5).up()) {
      save(cluster, "a", 1);
      List<String> named = read(cluster, "hub-0", it -> it.panelsOf("a")).witnesses();
      String present = named.getLast();
      cluster.stop(named.get(0));
      cluster.stop(named.get(1));
      AtomicInteger cutoffs = new AtomicInteger();
      Map<String, Integer> questions = new ConcurrentHashMap<>();
      cluster.network.intercept(
          (caller, callee, route) -> {
            if (route.equals(Testimony.CALL.route()) && !caller.equals("a")) {
              questions.merge(callee, 1, Integer::sum);
            } else if (route.phase().equals("cutoff")) {
              cutoffs.incrementAndGet();
            }
            return Verdict.DELIVER;
          });

      long run = cluster.startRun(present, Duration.ofMinutes(5));
      await("the leader keeps trying", () -> questions.getOrDefault(named.get(0), 0) >= 30);
      assertThat(cutoffs).hasValue(0);
      assertThat(questions.getOrDefault(present, 0)).isLessThan(15);

      cluster.start(named.get(0));
      assertThat(cluster.awaitEnd(present, run).state()).isEqualTo(RunReport.State.COMPLETE);
    }
  }

  @Test
  void anotherHubTakesASilentOnesPlaceAndNoEvidenceIsGivenUp() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(5, 5).up()) {
      save(cluster, "a", 1);
      List<String> ofA = read(cluster, "hub-0", it -> it.panelsOf("a")).witnesses();
      List<String> ofB =
          new ArrayList<>(read(cluster, "hub-0", it -> it.panelsOf("b")).witnesses());
      String lost = ofB.stream().filter(ofA::contains).findFirst().orElseThrow();
      ofB.remove(lost);
      String forgetful = ofB.getFirst();
      String via = ofB.getLast();

      // Of b's lost write, only the silent hub knows.
      cluster.stop("b");
      Path old = cluster.copy("b");
      cluster.up();
      cluster.network.intercept(
          (caller, callee, _) ->
              caller.equals("b") && callee.equals(via) ? Verdict.LOSE_REQUEST : Verdict.DELIVER);
      save(cluster, "b", 1);
      Stream.of("b", lost, forgetful).forEach(cluster::stop);
      cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
      Files.delete(cluster.parts(forgetful).witnessFile());
      cluster.putBack("b", old);
      Stream.of("b", forgetful).forEach(cluster::start);

      await(
          "it is suspended", () -> read(cluster, via, LogState::roster).suspended().contains(lost));
      await(
          "a releases it",
          () -> !read(cluster, via, it -> it.panelsOf("a")).witnesses().contains(lost));
      assertThat(cluster.control(via).status().witnesses().promise())
          .contains("in place of " + lost);
      String second = ofA.stream().filter(it -> !it.equals(lost)).findFirst().orElseThrow();
      cluster.network.cut("a", second);
      save(cluster, "a", 2);
      cluster.network.heal();

      long run = cluster.startRun(via, Duration.ofMinutes(5));
      await(
          "b waits for the silent hub",
          () -> whyAwaited(cluster, via, "b").contains("its witness " + lost));
      cluster.start(lost);
      await(
          "b finds its loss",
          () -> cluster.node("b").problem().orElse("").contains("before write 1"));
      assertThat(read(cluster, via, it -> it.runs().report(run)).cutoffs()).doesNotContainKey("b");
      await(
          "it witnesses again",
          () -> read(cluster, via, it -> it.panelsOf("a")).current().named().equals(ofA));
    }
  }

  @Test
  void whereOneIsNeededASilentSpareIsReplacedToo() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(2, 0).up()) {
      save(cluster, "a", 1);
      cluster.stop("hub-0");

      await(
          "a has others",
          () -> !read(cluster, "a", it -> it.panelsOf("a")).witnesses().contains("hub-0"));
      cluster.stop("a");
      cluster.start("a");
      save(cluster, "a", 2);
    }
  }

  @Test
  void aStandInStopsNoWritesAtAnOfficeThatStartedWithoutTheSilentWitness() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).withWitnesses(2).up()) {
      cluster.close();
      List.of("a", "c", "d", "e").forEach(cluster::start);
      save(cluster, "a", 1);

      await(
          "b is suspended",
          () -> cluster.node("a").peering().roster().get().suspended().contains("b"));

      save(cluster, "a", 2);
      assertThat(cluster.node("a").lackOfWitnesses()).isEmpty();
    }
  }

  @Test
  void aLostVoterIsNoWitnessOnceItIsReplaced() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      cluster.stop("a");

      new Operator(cluster, folder.resolve("voters.zip")).replace("b", "a", "d");

      persistently(cluster.control("b")::settings);
      assertThat(read(cluster, "b", it -> it.panelsOf("b")).current().named())
          .containsOnly("c", "d", "e");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWitnessThatCannotSaveFailsTheLeadersProbe(boolean isSentAReport) throws Exception {
    FaultyDisk disk = new FaultyDisk(1);
    try (TestCluster cluster = new TestCluster(folder, 3, 1).withDisk("b", disk).up()) {
      Callable<Boolean> answers =
          () -> Parallel.askEach(List.of("b"), it -> probe(cluster, it)).failures().isEmpty();
      disk.limitRoom(cluster.parts("b").data(), 0);
      if (isSentAReport) {
        save(cluster, "a", 1);
      }
      await("b fails", () -> !answers.call());

      disk.heal();
      await("b passes", answers);
    }
  }

  @Test
  void restartsOneByOneBesideADeadWitnessHoldUpNoCutoff() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).withWitnesses(2).up()) {
      save(cluster, "a", 1);
      persistently(
          () ->
              Testimony.OWN_POSITION.ask(
                  cluster.parts("c").transport(),
                  "a",
                  Call.Nothing.NOTHING,
                  Duration.ofMinutes(1)));
      cluster.stop("b");
      Panels panels = read(cluster, "a", it -> it.panelsOf("a"));
      for (String witness : List.of("c", "d")) {
        cluster.stop(witness);
        cluster.start(witness);
      }

      await("the two are enough", () -> weightOf(cluster, panels) == Evidence.Weight.COMPLETE);
    }
  }

  @Test
  @ExpectedToFail(bug = 2026)
  void norDoRestartsOfAllAtOnce() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).withWitnesses(2).up()) {
      Panels panels = read(cluster, "a", it -> it.panelsOf("a"));
      cluster.close();
      List.of("a", "c", "d", "e").forEach(cluster::start);
      await("a is ready", cluster.node("a")::isReady);

      assertThat(weightOf(cluster, panels)).isEqualTo(Evidence.Weight.COMPLETE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void aSilentVoterDoesNotHoldUpTheFirstWriteAfterAStart(String silent) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      cluster.stop("d");
      // No call to that voter ends, not even by its timeout.
      CompletableFuture<Void> end = new CompletableFuture<>();
      cluster.network.intercept(
          (caller, callee, _) -> {
            if (caller.equals("d") && callee.equals(silent)) {
              try {
                end.get();
              } catch (InterruptedException | ExecutionException _) {
                Thread.currentThread().interrupt();
              }
            }
            return Verdict.DELIVER;
          });
      try {
        cluster.start("d");
        save(cluster, "d", 1);
      } finally {
        end.complete(null);
      }
    }
  }

  @Test
  void trustInAnOfficeIsNoTrustInItsRegisterAsAWitness() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 1).withWitnesses(2).up()) {
      cluster.close();
      List.of("a", "c", "d", "e").forEach(cluster::start);
      await("c is ready", cluster.node("c")::isReady);

      cluster.control("c").trustThisVoter();

      assertThat(probe(cluster, "c").caughtUpFrom()).doesNotContain("b");
    }
  }

  private static Evidence.Weight weightOf(TestCluster cluster, Panels panels)
      throws InterruptedException {
    return Inquiry.byOffice(cluster.parts("a").transport(), TestCluster.TIMING, panels, null)
        .about("a")
        .weight();
  }

  private static Testimony probe(TestCluster cluster, String witness) throws InterruptedException {
    return Testimony.CALL.ask(
        cluster.parts(witness).transport(),
        witness,
        new Testimony.Question(List.of(), true),
        Duration.ofMinutes(1));
  }

  private static String whyAwaited(TestCluster cluster, String via, String office)
      throws Exception {
    return Stream.ofNullable(cluster.control(via).status().progress())
        .flatMap(it -> it.awaited().stream())
        .filter(it -> it.office().equals(office))
        .map(it -> it.reason())
        .collect(Collectors.joining());
  }

  private static <T> T read(TestCluster cluster, String voter, Function<LogState, T> reader) {
    return cluster.node(voter).runLog().orElseThrow().read(reader);
  }
}
