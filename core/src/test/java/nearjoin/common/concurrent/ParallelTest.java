package nearjoin.common.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;

class ParallelTest {
  @Test
  void aNodeThatNeverAnswersCountsAsUnreachable() throws InterruptedException {
    CountDownLatch tooLate = new CountDownLatch(1);
    Replies<String> outcome =
        Parallel.askEachUntilQuiet(
            List.of("well", "refusing", "silent"),
            Duration.ofSeconds(2),
            node ->
                switch (node) {
                  case "well" -> "fine";
                  case "refusing" -> throw new NearjoinException(ErrorCode.NOT_READY, "Later.");
                  default -> answerAfter(tooLate);
                });
    tooLate.countDown();

    assertThat(outcome.answers()).containsOnlyKeys("well");
    assertThat(outcome.failures().get("refusing").code()).isEqualTo(ErrorCode.NOT_READY);
    assertThat(outcome.failures().get("silent").code()).isEqualTo(ErrorCode.UNREACHABLE);
  }

  private static String answerAfter(CountDownLatch moment) throws InterruptedException {
    moment.await();
    return "late";
  }
}
