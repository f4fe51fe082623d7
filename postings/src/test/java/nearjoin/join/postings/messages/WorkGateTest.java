package nearjoin.join.postings.messages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class WorkGateTest {
  private final WorkGate gate = new WorkGate();
  private final List<String> events = new CopyOnWriteArrayList<>();

  @Test
  void aDeletionFollowsTheWorkUnderWayAndPrecedesLaterWork() throws Exception {
    CountDownLatch begun = new CountDownLatch(1);
    CountDownLatch cancelled = new CountDownLatch(1);
    CountDownLatch cancelledAgain = new CountDownLatch(2);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Boolean> early =
          threads.submit(
              () ->
                  gate.run(
                      () -> {
                        begun.countDown();
                        cancelledAgain.await();
                        return events.add("early");
                      }));
      Future<Boolean> late =
          threads.submit(
              () -> {
                cancelled.await();
                return gate.run(() -> events.add("late"));
              });
      begun.await();
      gate.runAlone(
          () -> {
            cancelled.countDown();
            cancelledAgain.countDown();
          },
          () -> events.add("deletion"));
      assertThat(early.get() && late.get()).isTrue();
    }
    assertThat(events).containsExactly("early", "deletion", "late");
  }
}
