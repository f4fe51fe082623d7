package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.SideBySide;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Once there is a leader, all pre-votes are lost. So Raft's own timeout elects nobody. */
@SideBySide
class EarlyElectionTest extends RealVoters {
  private final List<Route> answered = new CopyOnWriteArrayList<>();
  private volatile String leader;

  @BeforeEach
  void foundThree() throws Exception {
    found(List.of("a", "b", "c"));
    leader = settledLeader();
  }

  @Test
  void aReadReplacesALeaderThatHasStopped() throws Exception {
    stop(leader);

    assertThat(verdictsAt(othersThan(leader).getLast())).isEmpty();
    assertThat(answered).contains(RaftRoutes.STAND.route());
  }

  @Test
  void aReadReplacesALeaderThatIsCutOff() throws Exception {
    network.partition(List.of(leader), othersThan(leader));

    assertThat(verdictsAt(othersThan(leader).getFirst())).isEmpty();
    assertThat(answered).contains(RaftRoutes.STAND.route());
  }

  @Test
  void aLeaderThatAnotherVoterReachesStays() throws Exception {
    String parted = othersThan(leader).getFirst();
    network.partition(List.of(leader), List.of(parted));
    var read = new FutureTask<>(() -> verdictsAt(parted));
    Thread.startVirtualThread(read);
    await("both have called", () -> Collections.frequency(answered, RaftRoutes.PROBE.route()) >= 2);
    network.heal();

    assertThat(read.get()).isEmpty();
    assertThat(answered).doesNotContain(RaftRoutes.STAND.route());
    assertThat(leaders()).containsExactly(leader);
  }

  @Override
  Timing timingOf(String voter) {
    return Timing.DEFAULT;
  }

  @Override
  Transport connect(String voter) {
    Transport wire = super.connect(voter);
    return new ForwardingTransport() {
      @Override
      public Transport inner() {
        return wire;
      }

      @Override
      public byte[] call(String peer, Route route, byte[] request, Duration patience)
          throws InterruptedException {
        if (leader != null && RaftRoutes.asksForVote(route) && isPreVote(request)) {
          throw new NearjoinException(ErrorCode.UNREACHABLE, "Lost.");
        }
        byte[] answer = wire.call(peer, route, request, patience);
        answered.add(route);
        return answer;
      }
    };
  }

  private static boolean isPreVote(byte[] request) {
    try {
      return RequestVoteRequestProto.parseFrom(request).getPreVote();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
