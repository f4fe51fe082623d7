package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.RunReport;
import nearjoin.config.Timing;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.server.node.context.RunView;
import org.junit.jupiter.api.Test;

/** Runs that are asked for while an earlier one waits for an office. */
class QueuedRunsTest extends VoterCluster {
  private static final Duration LONG = Duration.ofHours(1);

  @Test
  void oneWaitsForTheInterimResultThatASilentOwnerHoldsUp() throws Exception {
    Timing patient = Timing.of(TestCluster.TIMING.election(), LONG);
    try (TestCluster cluster = new TestCluster(folder, 4, 1).withTiming(patient).up()) {
      cluster.write("b", "id1", 1);
      cluster.write("c", "id1", 1);
      cluster.completeRun("a");
      cluster.write("b", "id2", 1);
      cluster.stop("d");
      Semaphore link = new Semaphore(0);
      cluster.network.intercept(
          (_, _, route) -> {
            if (route.equals(SignatureRoutes.ASSIGN) || route.equals(SignatureRoutes.POLL)) {
              link.acquireUninterruptibly();
              link.release();
            }
            return MemoryNetwork.Verdict.DELIVER;
          });

      long second;
      try {
        long first = cluster.startRun("a", LONG);
        await("the owner is called", link::hasQueuedThreads);
        await("an office is awaited", () -> isHeldUp(watch(cluster, first, Duration.ZERO)));
        second = cluster.startRun("a", LONG);
        assertThat(watch(cluster, second, Duration.ofSeconds(1)).report().state())
            .isEqualTo(RunReport.State.QUEUED);
      } finally {
        link.release();
      }

      await(
          "the second run begins",
          () -> watch(cluster, second, Duration.ZERO).report().state() != RunReport.State.QUEUED);
      assertThat(persistently(cluster.node("a")::openInterim).result().summary().pairs())
          .isPositive();
    }
  }

  private static boolean isHeldUp(RunView run) {
    Progress progress = run.progress();
    return progress != null && !progress.awaited().isEmpty();
  }

  private static RunView watch(TestCluster cluster, long run, Duration wait) throws Exception {
    return persistently(() -> cluster.control("a").watchRun(run, wait));
  }
}
