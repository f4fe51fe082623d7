package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import nearjoin.server.node.TestCluster;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class AbsentNewcomerTest extends ScriptedLeader {
  @Test
  void aNewVoterThatNeverAnswersCostsNoElection() throws Exception {
    LogSetup setup = setup(folder.resolve("b"), List.of("b"), TestCluster.TIMING);
    RaftProperties settings = RatisSettings.of(setup);
    // Or a pause of this JVM would end the lead too.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, TimeDuration.ONE_DAY);
    try (RatisServer alone =
        new RatisServer(
            "b",
            setup,
            settings,
            link(network.join("b")),
            new LogStateMachine(disk),
            TIMING.patience())) {
      await("it leads", alone::leads);
      long term = alone.status(false).term();

      assertThatThrownBy(() -> alone.setVoters(List.of("b", "d")))
          .hasRootCauseInstanceOf(ReconfigurationTimeoutException.class);

      assertThat(alone.leads()).isTrue();
      assertThat(alone.status(false).term()).isEqualTo(term);
    }
  }
}
