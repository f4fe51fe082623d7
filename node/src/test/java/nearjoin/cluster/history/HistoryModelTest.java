package nearjoin.cluster.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import nearjoin.cluster.history.HistoryModel.Outcome;
import nearjoin.cluster.history.HistoryModel.Variant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Takes {@code -Dhistories}. */
class HistoryModelTest {

  private static final int HISTORIES = Integer.getInteger("histories", 10_000);

  @Test
  void noLogIsServedThatLacksAnAcknowledgedChange() {
    long confirmations = 0;
    long lossesFound = 0;
    for (long seed = 0; seed < HISTORIES; seed++) {
      HistoryModel model = new HistoryModel(Variant.RULE, seed);
      assertThat(model.play())
          .as("seed %d", seed)
          .isIn(Outcome.RIGHT, Outcome.BEYOND_THE_FAULT_MODEL);
      confirmations += model.confirmations;
      lossesFound += model.lossesFound;
    }
    assertThat(confirmations).isGreaterThan(HISTORIES);
    assertThat(lossesFound).isGreaterThan(HISTORIES);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RULE")
  void butOneIsWithoutAnyPartOfTheRule(Variant variant) {
    assertThat(
            LongStream.range(0, 1_000_000)
                .anyMatch(seed -> new HistoryModel(variant, seed).play() == Outcome.WRONG))
        .isTrue();
  }
}
