package nearjoin.join.signatures.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import nearjoin.join.signatures.messages.CellStatus;
import nearjoin.join.signatures.messages.Poll;
import nearjoin.join.signatures.messages.SlowSenders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StatusBoardTest {
  @Test
  @Timeout(60)
  void closingEndsAPollThatIsHeld() throws InterruptedException {
    StatusBoard board = new StatusBoard();
    long stamp = board.answer(poll(0, Duration.ZERO), () -> SlowSenders.NONE).stamp();
    FutureTask<CellStatus> held =
        new FutureTask<>(
            () -> board.answer(poll(stamp, Duration.ofDays(1)), () -> SlowSenders.NONE));
    assertThat(Thread.startVirtualThread(held).join(Duration.ofMillis(50))).isFalse();

    board.close();

    assertThatThrownBy(held::get).hasMessageContaining("stopped its work");
  }

  private static Poll poll(long stamp, Duration hold) {
    return new Poll(0, 1, 1, stamp, 0, hold.toMillis(), 2);
  }
}
