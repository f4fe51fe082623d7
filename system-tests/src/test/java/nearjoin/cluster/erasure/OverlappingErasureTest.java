package nearjoin.cluster.erasure;

import static nearjoin.cluster.erasure.ErasureCalls.FORMER_FILES;
import static nearjoin.cluster.erasure.ErasureCalls.SWEEP;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Change;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster changes in the midst of an erasure that a drives. The voters are a, b and c. */
@SideBySide
class OverlappingErasureTest {
  private static final int REMOVE_ROUTE = 15;

  /** Slack for a busy machine, since a node that seems away makes a receipt incomplete. */
  private static final Timing TIMING = Timing.of(Duration.ofSeconds(2), Duration.ofSeconds(4));

  private TestCluster cluster;

  @BeforeEach
  void create(@TempDir Path folder) {
    cluster = new TestCluster(folder, 4, 3).withTiming(TIMING);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void twoErasuresInTwoNightsLeaveTheCountsExact() throws Exception {
    cluster.up();
    writePair("first", 1);
    cluster.completeRun("a");
    cluster.node("b").store().write(List.of(Change.delete("first")));
    writePair("second", 2);
    long run = cluster.completeRun("a").run();
    FutureTask<ErasureReceipt> other = before(REMOVE_ROUTE, () -> erase("b", "first"));

    assertThat(erase("a", "second").notReached()).isEmpty();

    assertThat(other.resultNow().notReached()).isEmpty();
    RunReport.Published facts = log().readConfirmed(state -> state.runs().report(run).facts());
    assertThat(List.of(facts.pairs(), facts.newPairs(), facts.gonePairs())).containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anErasureDoesNotEndThatOfALaterRecordUnderItsId(boolean afterARun) throws Exception {
    cluster.up();
    await(
        "all have checked in",
        () -> cluster.control("a").status().clusterVersion() >= Release.SECOND_VERSION);
    writePair("deed", 1);
    cluster.completeRun("a");
    MemoryNetwork.Interceptor cIsNotSwept =
        (caller, callee, route) ->
            lostIf(caller.equals("b") && callee.equals("c") && route.equals(SWEEP.route()));
    FutureTask<ErasureReceipt> later =
        before(
            FORMER_FILES.route().id(),
            () -> {
              writePair("deed", 2);
              if (afterARun) {
                cluster.completeRun("a");
              }
              return erase("b", "deed");
            },
            cIsNotSwept);

    assertThat(erase("a", "deed").notReached()).isEmpty();

    assertThat(later.resultNow().notReached()).containsOnlyKeys("c");
    assertThat(erase("b", "deed").notReached()).as("its repeat").containsOnlyKeys("c");
  }

  @Test
  void aVoterThatJoinsDuringTheSweepAndIsThenAwayIsNamed() throws Exception {
    cluster.up();
    writePair("deed", 1);
    cluster.completeRun("a");
    var _ =
        before(
            SWEEP.route().id(),
            () -> {
              // A replacement's first step. The newcomer may get the log before that is swept.
              cluster.stop("d");
              log().submit(new Entry.SetVoter("d", true));
              return true;
            });

    assertThat(erase("a", "deed").notReached()).containsOnlyKeys("d");
  }

  private <T> FutureTask<T> before(int routeId, Callable<T> change) {
    return before(routeId, change, (_, _, _) -> MemoryNetwork.Verdict.DELIVER);
  }

  /** Holds a's calls on a route until the change has been made, once. */
  private <T> FutureTask<T> before(
      int routeId, Callable<T> change, MemoryNetwork.Interceptor otherwise) {
    FutureTask<T> once = new FutureTask<>(change);
    cluster.network.intercept(
        (caller, callee, route) -> {
          if (caller.equals("a") && route.id() == routeId) {
            once.run();
            try {
              var _ = once.get();
            } catch (InterruptedException | ExecutionException e) {
              throw new IllegalStateException(e);
            }
          }
          return otherwise.onCall(caller, callee, route);
        });
    return once;
  }

  private static MemoryNetwork.Verdict lostIf(boolean lost) {
    return lost ? MemoryNetwork.Verdict.LOSE_REQUEST : MemoryNetwork.Verdict.DELIVER;
  }

  private void writePair(String id, int deed) throws InterruptedException {
    cluster.write("b", id, deed);
    cluster.write("c", id, deed);
  }

  private RunLog log() {
    return cluster.node("a").runLog().orElseThrow();
  }

  private ErasureReceipt erase(String via, String id) throws Exception {
    return persistently(() -> cluster.control(via).eraser().erase("b", id, "ada"));
  }
}
