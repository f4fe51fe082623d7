package nearjoin.server.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader is replaced by a member that answers, but never stands for election. */
@SideBySide
class UnableSuccessorTest {
  private static final int TAKE_OVER_ROUTE = 4;

  @Test
  void anotherVoterTakesTheLead(@TempDir Path folder) throws Exception {
    Timing timing = Timing.of(Duration.ofSeconds(1), Duration.ofSeconds(10));
    try (TestCluster cluster = new TestCluster(folder, 4, 3).withTiming(timing).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      String leader = cluster.leader();
      cluster.network.intercept(
          (_, callee, route) ->
              callee.equals("d") && route.id() == TAKE_OVER_ROUTE
                  ? Verdict.LOSE_REQUEST
                  : Verdict.DELIVER);

      operator.replace(leader, leader, "d");

      assertThat(operator.voters("d")).hasSize(3).contains("d").doesNotContain(leader);
    }
  }
}
