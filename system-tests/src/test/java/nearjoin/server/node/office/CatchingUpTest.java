package nearjoin.server.node.office;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import nearjoin.cluster.witness.Testimony;
import nearjoin.config.Timing;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.membership.BranchReport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An office shows no record while its disks may be old. Its witnesses are a, b and c. */
@SideBySide
class CatchingUpTest {
  private TestCluster cluster;
  private Operator operator;
  private Path old;

  @BeforeEach
  void writeAfterASnapshot(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 4, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    operator.save("d", 1);
    old = operator.snapshot("d");
    cluster.network.partition(List.of("d"), List.of("c"));
    operator.save("d", 2);
    awaitReads();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void oneThatStartsCutOffShowsNothingAndFindsItsLossLater() throws Exception {
    cluster.stop("d");
    cluster.putBack("d", old);
    cluster.network.partition(List.of("d"), List.of("a", "b", "c"));
    cluster.start("d");

    assertRefusesReads("voter trust d");
    assertRefusesReads("has not yet checked its records");
    assertThatThrownBy(() -> cluster.node("d").backup(false)).hasMessageContaining("--unchecked");
    assertThat(cluster.node("d").backup(true)).isNotNull();

    cluster.network.heal();
    operator.awaitProblem("d", "before write 2");
  }

  @Test
  void soDoesOneThatReachesTheVotersButNoWitnessOfItsLastWrite() throws Exception {
    cluster.stop("d");
    cluster.putBack("d", old);
    cluster.network.heal();
    silenceFor("d", Set.of("a", "b"));
    cluster.start("d");
    operator.awaitReady(List.of("d"));

    assertRefusesReads("its witness");
    assertThatThrownBy(() -> cluster.node("d").backup(false)).hasMessageContaining("--unchecked");

    silenceFor("d", Set.of());
    operator.awaitProblem("d", "before write 2");
  }

  @Test
  void aCheckInThatBeganBeforeALossWasFoundOpensNothing() throws Exception {
    cluster.stop("d");
    cluster.putBack("d", old);
    cluster.network.heal();
    CompletableFuture<Void> held = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    CompletableFuture<Void> next = new CompletableFuture<>();
    cluster.network.intercept(
        (caller, _, route) -> {
          if (caller.equals("d") && route.equals(BranchReport.CALL.route())) {
            held.complete(null);
            release.join();
          } else if (caller.equals("d")
              && release.isDone()
              && route.equals(NodeCalls.CHECK_IN.route())) {
            next.complete(null);
          }
          return (caller.equals("d") && route.phase().equals("positions"))
                  || (release.isDone() && route.phase().equals("cutoff"))
              ? Verdict.LOSE_REQUEST
              : Verdict.DELIVER;
        });
    try {
      cluster.start("d");
      await("its check-in is about to pass", held::isDone);
      cluster.startRun("a", Duration.ofMinutes(1));
      operator.awaitProblem("d", "before write 2");
    } finally {
      release.complete(null);
    }

    await("that check-in has ended", next::isDone);
    assertThat(cluster.node("d").problem().orElse("")).contains("before write 2");
  }

  @Test
  void oneThatGoesBackPastASaveOfTheSameTextLearnsOfIt() throws Exception {
    cluster.network.heal();
    Path before = operator.snapshot("d");
    operator.save("d", 2);
    long touch = cluster.node("d").store().lastTouch();

    cluster.stop("d");
    cluster.putBack("d", before);
    cluster.start("d");
    awaitReads();

    assertThat(cluster.node("d").store().lastTouch()).isPositive().isEqualTo(touch);
    operator.save("d", 2);
    cluster.completeRun("a");
  }

  @Test
  @ExpectedToFail(bug = 3858)
  void oneThatStartsCutOffRefusesBeforeAClientGivesUp() throws Exception {
    cluster.stop("d");
    cluster.network.partition(List.of("d"), List.of("a", "b", "c"));
    cluster.withTiming(Timing.DEFAULT).start("d");

    assertTimeoutPreemptively(Duration.ofSeconds(10), () -> assertRefusesReads("voter trust d"));
  }

  @Test
  void trustLetsOneThatIsCutOffServeReadsAndSaysThatWritesStillWait() throws Exception {
    cluster.stop("d");
    cluster.network.partition(List.of("d"), List.of("a", "b", "c"));
    cluster.start("d");

    assertThat(cluster.node("d").trust()).contains("acknowledges no write", "serves reads");

    awaitReads();
    assertThat(cluster.node("d").lackOfWitnesses()).isPresent();
  }

  @Test
  void trustIsRefusedWhereItWouldChangeNothing() throws Exception {
    cluster.isolate("d");
    cluster.write("d", "unwitnessed", 3);
    assertThatThrownBy(cluster.node("d")::awaitReported).hasMessageContaining("no answer from");

    assertThatThrownBy(cluster.node("d")::trust)
        .hasMessageContainingAll("would change nothing", "no answer from");
  }

  @Test
  void oneThatHasStoodStillAsksItsWitnessesAgain() throws Exception {
    cluster.isolate("d");
    cluster.node("d").requireReadable();

    cluster.standStill("d");
    assertRefusesReads("shows no record");

    cluster.network.heal();
    awaitReads();
  }

  @Test
  void aWitnessThatHasStoodStillCatchesUpAgain() throws Exception {
    await("a has caught up", () -> heardByA().contains("b"));
    silenceFor("a", Set.of("b"));

    cluster.standStill("a");
    assertThat(heardByA()).doesNotContain("b");

    silenceFor("a", Set.of());
    await("a has caught up", () -> heardByA().contains("b"));
  }

  private Set<String> heardByA() throws InterruptedException {
    Testimony.Question question = new Testimony.Question(List.of(), false);
    return Testimony.CALL
        .ask(cluster.parts("a").transport(), "a", question, Duration.ofMinutes(1))
        .caughtUpFrom();
  }

  private void silenceFor(String asker, Set<String> witnesses) {
    cluster.network.intercept(
        (caller, callee, route) ->
            caller.equals(asker) && witnesses.contains(callee) && route.phase().equals("positions")
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
  }

  private void assertRefusesReads(String words) {
    assertThatThrownBy(cluster.node("d")::requireReadable).hasMessageContaining(words);
  }

  private void awaitReads() throws Exception {
    persistently(
        () -> {
          cluster.node("d").requireReadable();
          return null;
        });
  }
}
