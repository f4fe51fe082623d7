package nearjoin.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import nearjoin.filters.Bounds;
import nearjoin.filters.Ladder;
import nearjoin.filters.Posting;
import nearjoin.filters.Sketch;
import nearjoin.tokens.Threshold;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrideTest {
  private static final Bounds BOUNDS = new Bounds(Threshold.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {Ladder.COUNTED, Ladder.LEAD})
  void aRecordThatTurnsOutToBeLongStopsAtItsSize(int from) {
    Stride stride = new Stride(2, Stride.MAX_BIAS);
    assertThat(stride.target(from, new Posting(2, 131, Sketch.EMPTY), BOUNDS))
        .isGreaterThan(Ladder.SIZE);
    assertThat(stride.target(from, new Posting(2, 132, Sketch.EMPTY), BOUNDS))
        .isEqualTo(Ladder.SIZE);
  }
}
