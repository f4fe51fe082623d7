package nearjoin.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a model of a link, in which rates are shares of the link's. */
class SenderLimitTest {
  private static final int PERIODS = 500;

  private final SenderLimit senders = new SenderLimit();

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 12, 50, 500})
  void theLinkStaysFullWithFewSendersToSpare(int needed) {
    Random random = new Random(needed);
    double carried = 0;
    double admitted = 0;
    int limit = SenderLimit.FEWEST;
    for (int period = 0; period < PERIODS; period++) {
      double rate = Math.min(1, (double) limit / needed);
      carried += rate;
      admitted += limit;
      limit = senders.adjust(rate * random.nextDouble(0.97, 1.03));
    }
    assertThat(carried / PERIODS).isGreaterThan(0.93);
    assertThat(admitted / PERIODS).isLessThan(1.5 * needed + SenderLimit.FEWEST);
  }

  @Test
  void sendersThatHaveFallenSilentDoNotKeepOthersOut() {
    int limit = senders.adjust(1);
    for (int period = 0; period < 5; period++) {
      int before = limit;
      limit = senders.adjust(0);
      assertThat(limit).isGreaterThan(before);
    }
  }
}
