package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PerSourceLimiterTest {
  private static final int MANY = PerSourceLimiter.MODEST_SHARE + 1;

  private final CountDownLatch mayLeave = new CountDownLatch(1);

  @Test
  void siblingsEvictAtOnceThoughEachEvictionLeavesTheOther() throws Exception {
    PerSourceLimiter first = new PerSourceLimiter(0, Duration.ofMinutes(1));
    PerSourceLimiter second = first.sibling(0, Duration.ofMinutes(1));
    List<Thread> evictions = new ArrayList<>();
    for (PerSourceLimiter limiter : List.of(first, second)) {
      Object holder = new Object();
      Runnable close =
          () -> {
            // Long enough for the other eviction to begin, if it can.
            new CompletableFuture<>().completeOnTimeout(null, 200, TimeUnit.MILLISECONDS).join();
            first.leave(holder);
            second.leave(holder);
          };
      evictions.add(
          Thread.startVirtualThread(
              () -> limiter.enter(holder, InetAddress.getLoopbackAddress(), close)));
    }

    for (Thread eviction : evictions) {
      assertThat(eviction.join(Duration.ofSeconds(30))).isTrue();
    }
  }

  @Test
  void theSourceWithTheMostPlacesLosesItsOldest() throws Exception {
    assertThat(evictedByOneMore("10.0.0.1", "10.0.0.2", MANY, "10.0.0.3")).containsExactly(1);
  }

  @Test
  void amongModestSourcesTheOldestGoes() throws Exception {
    assertThat(evictedByOneMore("10.0.0.1", "10.0.0.2", MANY - 1, "10.0.0.3")).containsExactly(0);
  }

  @Test
  void anIpv6NetworkIsOneSource() throws Exception {
    assertThat(evictedByOneMore("fd00:0:0:1::1", "fd00::1", MANY - 1, "fd00::2"))
        .containsExactly(1);
  }

  @Test
  void aStayEndsInTimeAlsoAfterTheRoomHasBeenEmpty() throws Exception {
    PerSourceLimiter room = new PerSourceLimiter(10, Duration.ofMillis(20));
    assertThat(visit(room, "10.0.0.1").get()).isFalse();
    assertThat(visit(room, "10.0.0.1").get()).isFalse();
  }

  /** One visitor and a crowd fill the room, and another arrives. They are numbered from 0. */
  private List<Integer> evictedByOneMore(String first, String crowd, int crowdSize, String last)
      throws Exception {
    PerSourceLimiter room = new PerSourceLimiter(1 + crowdSize, Duration.ofHours(1));
    List<CompletableFuture<Boolean>> visits = new ArrayList<>(List.of(visit(room, first)));
    for (int i = 0; i < crowdSize; i++) {
      visits.add(visit(room, crowd));
    }
    visits.add(visit(room, last));
    mayLeave.countDown();
    return IntStream.range(0, visits.size()).filter(i -> !visits.get(i).join()).boxed().toList();
  }

  /** Returns once the visitor is in. The future says whether it kept its place. */
  private CompletableFuture<Boolean> visit(PerSourceLimiter room, String source) throws Exception {
    CountDownLatch entered = new CountDownLatch(1);
    CompletableFuture<Boolean> kept =
        CompletableFuture.supplyAsync(
            () -> {
              room.enter(InetAddress.ofLiteral(source));
              entered.countDown();
              try {
                mayLeave.await();
              } catch (InterruptedException evicted) {
                assertThat(room.leave()).isFalse();
              }
              return room.leave();
            },
            Thread::startVirtualThread);
    entered.await();
    return kept;
  }
}
