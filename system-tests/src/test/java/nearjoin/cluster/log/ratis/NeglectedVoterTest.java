package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cluster.log.Entry;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.ForwardingTransport;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import org.junit.jupiter.api.Test;

/** A voter that has caught up calls only a leader that it hears from, so it cannot complain. */
class NeglectedVoterTest extends RealVoters {
  private static final String JOINING = "d";

  private final CountDownLatch askedToCatchUp = new CountDownLatch(1);
  private final AtomicBoolean broken = new AtomicBoolean();

  @Test
  void aNewVoterIsServedThoughTheSenderToItFailedJustAfterItCaughtUp() throws Exception {
    found(List.of("a", "b", "c"));
    start(JOINING, JOINING);
    assertThat(askedToCatchUp.await(1, TimeUnit.MINUTES)).isTrue();
    persistently(
        () -> {
          logs.get(awaitLeader()).setVoters(Set.of("a", "b", "c", JOINING));
          return null;
        });
    persistently(
        () -> {
          logs.get(awaitLeader()).submit(new Entry.PutVerdict("later", "same"));
          return null;
        });

    await("it hears of its seat", () -> logs.get(JOINING).voters().contains(JOINING));
    assertThat(verdictsAt(JOINING)).containsOnlyKeys("later");
    assertThat(broken).isTrue();
  }

  @Override
  Transport connect(String voter) {
    Transport sound = super.connect(voter);
    return new ForwardingTransport() {
      @Override
      public Transport inner() {
        return sound;
      }

      @Override
      public byte[] call(String peer, Route route, byte[] request, Duration patience)
          throws InterruptedException {
        byte[] answer = sound.call(peer, route, request, patience);
        if (voter.equals(JOINING) && route.equals(RaftRoutes.SUBMIT.route())) {
          askedToCatchUp.countDown();
        }
        if (peer.equals(JOINING) && route.equals(RaftRoutes.APPEND) && !broken.get()) {
          failOnceCaughtUp();
        }
        return answer;
      }
    };
  }

  /** Until then its confirmations are lost, or the leader would seat it first. */
  private void failOnceCaughtUp() {
    if (logs.get(JOINING).obstacle().isEmpty()) {
      broken.set(true);
      throw new IllegalStateException("The sender fails.");
    } else if (!logs.get(JOINING).voters().isEmpty()) {
      throw new NearjoinException(ErrorCode.UNREACHABLE, "The answer is lost.");
    }
  }
}
