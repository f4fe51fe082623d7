package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CallWindowTest {
  private static final int ROOM = 4 * Frame.CHUNK_BYTES;
  private static final Duration FOR_GOOD = Duration.ofDays(1);

  private final ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();
  private final BlockingQueue<CallWindow.Place> out = new LinkedBlockingQueue<>();

  @AfterEach
  void stopCallers() {
    callers.shutdownNow();
  }

  @Test
  void largeAnswersLetFewCallsOut() throws Exception {
    call(withOneCallOut(), 100);

    for (int answered = 0; answered < 50; answered++) {
      out.take().leave(Frame.CHUNK_BYTES);
    }

    assertThat(countOut(4)).isEqualTo(4);
  }

  @Test
  void smallAnswersLetAllCallsOut() throws Exception {
    call(withOneCallOut(), 100);

    for (int answered = 0; answered < 20; answered++) {
      out.take().leave(100);
    }

    assertThat(countOut(80)).isEqualTo(80);
  }

  @Test
  void aNewRoundDoesNotTrustTheLastOnesSmallAnswers() throws Exception {
    CallWindow window = new CallWindow(ROOM, FOR_GOOD);
    call(window, 100);
    for (int answered = 0; answered < 100; answered++) {
      out.take().leave(0);
    }

    call(window, 100);

    assertThat(countOut(9)).isEqualTo(9);
  }

  @Test
  void peersThatNeverAnswerKeepNoCallBack() throws Exception {
    call(new CallWindow(1, Duration.ofMillis(1)), 100);

    assertThat(countOut(100)).isEqualTo(100);
  }

  /** That call keeps the round from ending, however slowly the others start. */
  private static CallWindow withOneCallOut() throws InterruptedException {
    CallWindow window = new CallWindow(ROOM, FOR_GOOD);
    var _ = window.enter();
    return window;
  }

  private void call(CallWindow window, int calls) {
    for (int i = 0; i < calls; i++) {
      var _ = callers.submit(() -> out.add(window.enter()));
    }
  }

  /** Waits for so many calls, and a moment for any more. */
  private int countOut(int atLeast) throws InterruptedException {
    int count = 0;
    while (out.poll(count < atLeast ? FOR_GOOD.toMillis() : 200, TimeUnit.MILLISECONDS) != null) {
      count++;
    }
    return count;
  }
}
