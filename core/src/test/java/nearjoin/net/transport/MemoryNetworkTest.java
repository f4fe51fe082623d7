package nearjoin.net.transport;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.MemoryNetwork.Faults;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryNetworkTest {
  private static final Route ROUTE = new Route(1, "phase");

  /** A caller, and a callee that leaves a permit for each request that it handles. */
  private static final class Pair {
    final MemoryNetwork network;
    final Transport caller;
    final Semaphore handled = new Semaphore(0);

    Pair(long seed, Faults faults) {
      network = new MemoryNetwork(seed);
      network.setFaults(faults);
      caller = network.join("a");
      network
          .join("b")
          .serve(
              ROUTE,
              (_, _) -> {
                handled.release();
                return new byte[3];
              });
    }

    void call() throws InterruptedException {
      caller.call("b", ROUTE, new byte[10], Duration.ofMillis(50));
    }

    String outcomes() throws InterruptedException {
      StringBuilder outcomes = new StringBuilder();
      for (int i = 0; i < 60; i++) {
        try {
          call();
          outcomes.append('+');
        } catch (NearjoinException e) {
          outcomes.append('-');
        }
      }
      return outcomes.toString();
    }
  }

  @Test
  void countsPayloadByPhase() throws InterruptedException {
    Pair pair = new Pair(1, Faults.NONE);
    pair.call();
    assertThat(pair.network.traffic("a").byPhase())
        .containsEntry("phase", new Traffic.Bytes(10, 3));
    assertThat(pair.network.bytesMoved()).isEqualTo(13);
  }

  @Test
  void aSeedFixesTheFaults() throws InterruptedException {
    Faults faults = new Faults(0.2, 0.2, 0, 1);
    assertThat(new Pair(1, faults).outcomes())
        .contains("+", "-")
        .isEqualTo(new Pair(1, faults).outcomes())
        .isNotEqualTo(new Pair(2, faults).outcomes());
  }

  @Test
  void aLostAnswerWasHandledAndALostRequestWasNot() {
    Pair lostRequest = new Pair(1, new Faults(1, 0, 0, 0));
    Pair lostAnswer = new Pair(1, new Faults(0, 1, 0, 0));
    assertFails(ErrorCode.UNREACHABLE, "lost", lostRequest::call);
    assertFails(ErrorCode.UNREACHABLE, "lost", lostAnswer::call);
    assertThat(lostRequest.handled.availablePermits()).isZero();
    assertThat(lostAnswer.handled.availablePermits()).isOne();
  }

  @Test
  void aDuplicateIsHandledTwice() throws InterruptedException {
    Pair pair = new Pair(1, new Faults(0, 0, 1, 0));
    pair.call();
    pair.handled.acquire(2);
    assertThat(pair.network.traffic("b").total().received()).isEqualTo(20);
  }

  @Test
  void aOneWayCutLetsTheRequestThroughAndAPauseDeliversItLate() throws InterruptedException {
    Pair pair = new Pair(1, Faults.NONE);
    pair.network.cut("b", "a");
    assertFails(ErrorCode.UNREACHABLE, "silent", pair::call);
    pair.handled.acquire();

    pair.network.heal();
    pair.network.pause("b");
    assertFails(ErrorCode.UNREACHABLE, "silent", pair::call);
    assertThat(pair.handled.availablePermits()).isZero();
    pair.network.resume("b");
    pair.handled.acquire();

    pair.network.down("b");
    assertFails(ErrorCode.UNREACHABLE, "down", pair::call);
  }
}
