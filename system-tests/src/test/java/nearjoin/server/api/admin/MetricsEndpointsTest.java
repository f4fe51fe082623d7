package nearjoin.server.api.admin;

import java.nio.file.Path;
import java.time.Duration;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.server.api.AuditedCluster;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsEndpointsTest {
  @Test
  void aWaitingRunShowsHoweverManyHaveFailedAfterIt(@TempDir Path folder) throws Exception {
    try (AuditedCluster cluster = new AuditedCluster(folder)) {
      String admin = cluster.add(new Credential("root", Role.ADMIN, null));
      cluster.nodes.stop("d");
      cluster.nodes.startRun("a", Duration.ofHours(1));
      for (int later = 0; later < 11; later++) {
        cluster.nodes.control("a").cancelRun(cluster.nodes.startRun("a", Duration.ofHours(1)));
      }

      TestCluster.await(
          "the metrics name the awaited office",
          () ->
              cluster
                  .send(admin, "GET /metrics/runs", "")
                  .body()
                  .contains("awaited_seconds{office=\"d\"}"));
    }
  }
}
