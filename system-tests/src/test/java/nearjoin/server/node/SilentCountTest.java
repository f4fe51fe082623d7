package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.RunReport;
import nearjoin.net.transport.MemoryNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentCountTest {
  @TempDir Path folder;

  @Test
  void anOfficeThatFallsSilentAfterItsPartDoesNotHoldUpTheResult() throws Exception {
    CompletableFuture<MemoryNetwork.Verdict> held = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      cluster.write("b", "1", 1);
      cluster.write("c", "1", 1);
      cluster.network.intercept(
          (_, to, route) ->
              to.equals("c") && route.equals(OfficeCalls.TRAFFIC.route())
                  ? held.join()
                  : MemoryNetwork.Verdict.DELIVER);
      try {
        RunReport.Published facts = cluster.completeRun("a").facts();

        assertThat(facts.pairs()).isEqualTo(1);
        assertThat(facts.traffic().estimatedNodes()).contains("c");
      } finally {
        held.complete(MemoryNetwork.Verdict.LOSE_REQUEST);
      }
    }
  }
}
