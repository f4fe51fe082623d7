package nearjoin.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.resultstore.MemoryLog;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Traffic;
import nearjoin.net.transport.Transport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipTransferTest {
  /** A voter of 0.5.0 does not tell its time. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLeadIsNotOfferedToADeadVoter(boolean tellsItsTime) throws Exception {
    MemoryNetwork network = new MemoryNetwork(1);
    MemoryLog log = LoneVoter.founded(List.of());
    log.voters = Set.of("a", "b", "c");
    MedianClock.TIME.serve(network.join("b"), (_, _) -> 0L);
    network.down("b");
    Transport living = network.join("c");
    if (tellsItsTime) {
      MedianClock.TIME.serve(living, (_, _) -> 0L);
    }
    TrafficMeter meter = new TrafficMeter("a", new Traffic(), _ -> false);
    VoterContext leader =
        new VoterContext(network.join("a"), log, meter, Timing.DEFAULT, InstantSource.system());

    new LeadershipTransfer(leader).transferIfDue(1, Duration.ofHours(1));

    assertThat(log.successors).containsExactly("c");
  }
}
