package nearjoin.server.node.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.cluster.log.Release;
import nearjoin.records.tokens.Rule;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunPagesTest {
  private static final int RUNS = 210;

  @Test
  void theListOfRunsMayBeLargerThanAControlMessage(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      TestCluster.await(
          "all have checked in",
          () -> cluster.control("b").status().clusterVersion() >= Release.SECOND_VERSION);
      // No run can complete without it.
      cluster.stop("c");
      List<String> values =
          IntStream.range(0, 2500).mapToObj(it -> Integer.toString(it, 36)).toList();
      Rule large =
          new Rule("large", Map.of("type", values), Map.of(), List.of("text"), null, null, null);
      cluster.control("a").changeSettings(settings -> settings.withRules(List.of(large)));
      for (int run = 0; run < RUNS; run++) {
        long number = cluster.startRun("a", Duration.ofHours(1));
        TestCluster.persistently(() -> cluster.control("a").cancelRun(number));
      }

      assertThat(TestCluster.persistently(() -> cluster.control("b").runs(1000)))
          .extracting(report -> (int) report.run())
          .isEqualTo(IntStream.rangeClosed(1, RUNS).boxed().toList().reversed());
      assertThat(TestCluster.persistently(() -> cluster.control("a").runs(50))).hasSize(50);
    }
  }
}
