package nearjoin.server.node;

import static nearjoin.server.node.GivenUpCallTest.as;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.erasure.ErasureCalls;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Settings;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.server.review.Verdicts;
import nearjoin.verdicts.VerdictWriter;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure is held up, and its office writes to the id again. */
@SideBySide
class WaitingErasureTest {
  /** Slack for a busy machine, since a node that seems away makes a receipt incomplete. */
  private static final Timing TIMING = Timing.of(Duration.ofSeconds(2), Duration.ofSeconds(4));

  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, 3, 1).withTiming(TIMING);
    GivenUpCallTest.startUpgraded(cluster);
    cluster.write("b", "id", 1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aRepeatOfATryThatDidNotReachItsOfficeSparesALaterRecord() throws Exception {
    cluster.isolate("b");
    assertThat(begin("key", () -> false).make().complete()).isFalse();
    cluster.write("b", "id", 2);
    cluster.network.heal();

    assertThat(begin("key", () -> false).make().notReached().get("b")).contains("new key");

    assertThat(records()).isOne();
    assertThat(begin("another", () -> false).make().complete()).isTrue();
    assertThat(records()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsDeletedIfTheClientLeavesBeforeTheOfficeAnswers(boolean keyed) throws Exception {
    AtomicBoolean left = new AtomicBoolean();
    cluster.network.intercept(
        (_, _, route) -> {
          left.compareAndSet(false, route.equals(ErasureCalls.LAST_WRITE.route()));
          return MemoryNetwork.Verdict.DELIVER;
        });
    ClientCall call = new ClientCall(keyed ? "key" : null, 1, null, left::get);

    assertThatThrownBy(() -> as(call, this::begin)).isInstanceOf(ClientCall.GivenUp.class);

    assertThat(records()).isOne();
  }

  @Test
  void theRestNeedsNoClientAndSparesALaterRecord() throws Exception {
    AtomicBoolean left = new AtomicBoolean();
    Retry.Request<ErasureReceipt> rest = begin("key", left::get);
    left.set(true);
    new ClientCall("key", 2, null, () -> false)
        .replaceEarlierAttempts(cluster.node("a").runLog().orElseThrow());
    cluster.write("b", "id", 2);

    assertThat(rest.make()).matches(it -> it.complete() && it.versions() == 1);

    assertThat(records()).isOne();
  }

  @Test
  void aRunThatCompletesWhileTheRestWaitsKeepsTheLaterRecordsPairs() throws Exception {
    cluster.write("c", "old", 1);
    cluster.write("c", "new", 2);
    cluster.completeRun("a");
    Retry.Request<ErasureReceipt> rest = begin("key", () -> false);
    cluster.write("b", "id", 2);
    cluster.completeRun("a");

    assertThat(rest.make().rewrittenRuns()).containsExactly(1L);

    assertThat(Review.at(cluster, "a").pinned().result().summary().pairs()).isOne();
    assertThat(cluster.completeRun("a").facts().pairs()).isOne();
  }

  @Test
  void theNightBeforeTheKeptRunsIsRewrittenHoweverLongTheRestWaits() throws Exception {
    cluster.control("a").changeSettings(old -> new Settings(old.match(), null, 2, 60));
    cluster.write("c", "old", 1);
    cluster.completeRun("a");
    Retry.Request<ErasureReceipt> rest = begin("key", () -> false);
    long second = cluster.completeRun("a").run();
    cluster.completeRun("a");

    assertThat(rest.make().complete()).isTrue();

    assertThat(cluster.control("a").watchRun(second, Duration.ZERO).report().facts().gonePairs())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void aNoteOnALaterRecordOutlastsTheErasureThatTakesTheEarlierNote(int laterRuns)
      throws Exception {
    cluster.control("a").changeSettings(old -> new Settings(old.match(), null, 2, 60));
    cluster.write("c", "id", 1);
    cluster.completeRun("a");
    Review.at(cluster, "a").judge("id", "earlier");
    Retry.Request<ErasureReceipt> rest = begin("key", () -> false);
    FutureTask<Long> meanwhile =
        new FutureTask<>(
            () -> {
              cluster.write("b", "id", 2);
              cluster.write("c", "id", 2);
              long run = cluster.completeRun("a").run();
              Review review = Review.at(cluster, "a");
              Verdict later =
                  new Verdict(Verdict.Finding.DUPLICATE, "later", "ada", Instant.EPOCH, run, null);
              review.verdicts().put(review.withId("id"), later, Verdicts.ANY, "ada");
              for (int more = 0; more < laterRuns; more++) {
                run = cluster.completeRun("a").run();
              }
              return run;
            });
    cluster.network.intercept(
        (_, _, route) -> {
          if (route.equals(ErasureCalls.ERASE.route())) {
            meanwhile.run();
          }
          return MemoryNetwork.Verdict.DELIVER;
        });

    assertThat(rest.make().notesErased()).isOne();

    assertThat(meanwhile).isDone();
    Review review = Review.at(cluster, "a");
    assertThat(review.noteOn("id")).contains("later");
    assertThat(review.verdicts().history(review.withId("id")).toString()).doesNotContain("earlier");
    if (laterRuns > 0) {
      assertThat(
              cluster
                  .control("a")
                  .watchRun(meanwhile.get() - 1, Duration.ZERO)
                  .report()
                  .facts()
                  .newPairs())
          .as("the later record's pair is still in the night before the kept runs")
          .isZero();
    }
  }

  @Test
  void aRunThatWaitedForItsCutoffKeepsTheLaterRecordsPairAsTheNightBefore() throws Exception {
    Retry.Request<ErasureReceipt> rest = beginDuringARunThatThenHasALaterRecord();
    long second = cluster.completeRun("a").run();
    cluster.completeRun("a");

    assertThat(rest.make().complete()).isTrue();

    assertThat(cluster.control("a").watchRun(second, Duration.ZERO).report().facts().newPairs())
        .isZero();
  }

  @Test
  void aNoteFromSuchARunOutlastsItThoughAnAssignmentRepeatsIt() throws Exception {
    Retry.Request<ErasureReceipt> rest = beginDuringARunThatThenHasALaterRecord();
    Review.at(cluster, "a").judge("id", "later");
    cluster.completeRun("a");
    Review review = Review.at(cluster, "a");
    new VerdictWriter(
            cluster.control("a").verdicts(),
            new RunSubjects(review.pinned().report(), review.pinned().result()))
        .assign(review.withId("id"), "bob", "ada");
    cluster.completeRun("a");
    cluster.completeRun("a");

    assertThat(rest.make().complete()).isTrue();

    assertThat(Review.at(cluster, "a").noteOn("id")).contains("later");
  }

  /** The run is the first, and two are kept. */
  private Retry.Request<ErasureReceipt> beginDuringARunThatThenHasALaterRecord() throws Exception {
    cluster.control("a").changeSettings(old -> new Settings(old.match(), null, 2, 60));
    cluster.write("c", "id", 2);
    AtomicBoolean held = new AtomicBoolean(true);
    cluster.network.intercept(
        (_, callee, route) ->
            held.get() && callee.equals("b") && route.equals(OfficeCalls.CUTOFF.route())
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER);
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    Retry.Request<ErasureReceipt> rest = begin("key", () -> false);
    cluster.write("b", "id", 2);
    held.set(false);
    assertThat(cluster.awaitEnd("a", run).facts().pairs()).isOne();
    return rest;
  }

  @Test
  void aRepeatSparesALaterRecordThatWasDeleted() throws Exception {
    assertThat(begin("key", () -> false).make().complete()).isTrue();
    cluster.write("b", "id", 2);
    cluster.node("b").store().write(List.of(Change.delete("id")));

    assertThat(begin("key", () -> false).make().notReached().get("b")).contains("new key");

    assertThat(cluster.node("b").store().deadVersionsOf("id")).isOne();
  }

  @Test
  void aRepeatSparesARecordThatHasTheNumberOfALostOne() throws Exception {
    cluster.node("b").awaitReported();
    assertThat(begin("key", () -> false).make().complete()).isTrue();
    cluster.completeRun("a");
    cluster.stop("b");
    cluster.wipe("b");
    cluster.start("b");
    await("b has noticed", () -> cluster.control("a").status().nodes().get(1).problem() != null);
    persistently(() -> cluster.control("a").acceptLoss("b", "Both disks failed."));
    persistently(
        () -> {
          cluster.node("b").requireWritable();
          return true;
        });
    cluster.write("b", "id", 2);

    assertThat(begin("key", () -> false).make().complete()).isFalse();

    assertThat(records()).isOne();
  }

  private long records() {
    return cluster.node("b").store().position().records();
  }

  private Retry.Request<ErasureReceipt> begin(String key, BooleanSupplier left) throws Exception {
    return as(new ClientCall(key, 1, null, left), this::begin);
  }

  private Retry.Request<ErasureReceipt> begin() throws InterruptedException {
    return cluster.control("a").eraser().begin("b", "id", "ada");
  }
}
