package nearjoin.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TallyTest {
  private static final int RECORDS = 100_000;
  private static final int PROBES = 2_000;
  private static final int DRAWS = 200;

  @ParameterizedTest
  @CsvSource({"0.0005, 1", "0.01, 1", "0.01, 8", "0.9, 4"})
  void theRangeHoldsTheTruthInNineteenOfTwentySamples(double shareWithPartners, int mostPartners) {
    var random = new SplittableRandom(1);
    long[] all =
        LongStream.range(0, RECORDS)
            .map(
                _ -> random.nextDouble() < shareWithPartners ? 1 + random.nextInt(mostPartners) : 0)
            .toArray();
    long truth = Arrays.stream(all).sum();
    int held = 0;
    for (int draw = 0; draw < DRAWS; draw++) {
      long[] counts = random.ints(PROBES, 0, RECORDS).mapToLong(at -> all[at]).toArray();
      Range range = new Tally(counts, RECORDS, Growth.NONE).total(count -> count);
      held += range.low() <= truth && truth <= range.high() ? 1 : 0;
    }

    // Two standard deviations under 95%.
    assertThat(held).isGreaterThanOrEqualTo(184);
  }

  @Test
  void seeingNothingRulesOutOnlySoMuch() {
    assertThat(new Tally(new long[1000], 1_000_000, Growth.NONE).total(count -> count))
        .satisfies(it -> assertThat(it.high()).isBetween(3_500L, 3_800L))
        .extracting(Range::low, Range::expected)
        .containsExactly(0L, 0L);
  }

  @Test
  void oneProbeProvesLittle() {
    Range range = new Tally(new long[] {6}, 1000, Growth.NONE).total(count -> count);

    assertThat(range.low()).isLessThan(range.expected() / 10);
  }

  @Test
  void tenTimesTheRecordsHaveTenToAHundredTimesThePairs() {
    long[] counts = LongStream.range(0, 2000).map(at -> at % 4).toArray();

    Range range = new Tally(counts, 2000, new Growth(10, 10)).total(count -> count);

    assertThat(range.expected()).isEqualTo(100 * 3000);
    assertThat(range.low()).isBetween(9 * 3000L, 10 * 3000L);
  }
}
