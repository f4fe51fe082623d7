package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.TestCluster;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.apache.ratis.protocol.exceptions.ReconfigurationInProgressException;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class AbsentNewcomerTest extends ScriptedLeader {
  @Test
  void aNewVoterThatNeverAnswersCostsNoElection() throws Exception {
    try (RatisServer alone = onlyVoter(settings(), network.join("b"))) {
      await("it leads", alone::leads);
      long term = alone.status(false).term();

      assertThatThrownBy(() -> alone.setVoters(List.of("b", "d")))
          .hasRootCauseInstanceOf(ReconfigurationTimeoutException.class);

      assertThat(alone.leads()).isTrue();
      assertThat(alone.status(false).term()).isEqualTo(term);
    }
  }

  /** A leader whose log is busy never looks at how long a newcomer has been silent. */
  @Test
  void anAdditionThatRatisNeverGivesUpCanBeTakenBack() throws Exception {
    RaftProperties settings = settings();
    RaftServerConfigKeys.setStagingTimeout(settings, TimeDuration.ONE_DAY);
    CountDownLatch asked = new CountDownLatch(1);
    Transport transport = new NoticesCalls(network.join("b"), asked);
    try (RatisServer alone = onlyVoter(settings, transport)) {
      await("it leads", alone::leads);
      long term = alone.status(false).term();
      Future<?> addition = inBackground(() -> setVoters(alone, "b", "d"));
      asked.await();

      assertThatThrownBy(() -> setVoters(alone, "b", "d"))
          .hasRootCauseInstanceOf(ReconfigurationInProgressException.class);
      assertThat(alone.leads()).as("a repeat leaves the addition alone").isTrue();
      assertThat(alone.status(false).term()).isEqualTo(term);

      persistently(() -> setVoters(alone, "b"));

      assertThat(alone.voters()).containsExactly("b");
      assertThatThrownBy(addition::get).hasRootCauseInstanceOf(NotLeaderException.class);
    }
  }

  private static List<String> setVoters(RatisServer server, String... voters)
      throws InterruptedException {
    server.setVoters(List.of(voters));
    return server.voters();
  }

  private LogSetup logSetup() {
    return setup(folder.resolve("b"), List.of("b"), TestCluster.TIMING);
  }

  private RaftProperties settings() {
    RaftProperties settings = RatisSettings.of(logSetup());
    // Or a pause of this JVM would end the lead too.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, TimeDuration.ONE_DAY);
    return settings;
  }

  private RatisServer onlyVoter(RaftProperties settings, Transport transport) throws IOException {
    return new RatisServer(
        "b", logSetup(), settings, link(transport), new LogStateMachine(disk), TIMING.patience());
  }

  private record NoticesCalls(Transport inner, CountDownLatch asked)
      implements ForwardingTransport {
    @Override
    public byte[] call(String peer, Route route, byte[] request, Duration patience)
        throws InterruptedException {
      if (peer.equals("d")) {
        asked.countDown();
      }
      return inner.call(peer, route, request, patience);
    }
  }
}
