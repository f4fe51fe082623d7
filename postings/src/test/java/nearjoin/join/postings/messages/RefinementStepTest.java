package nearjoin.join.postings.messages;

import static org.assertj.core.api.Assertions.assertThat;

import nearjoin.join.postings.filters.Bounds;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.RefinementLevels;
import nearjoin.join.postings.filters.Sketch;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefinementStepTest {
  private static final Bounds BOUNDS = new Bounds(Threshold.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {RefinementLevels.COUNTED, RefinementLevels.LEAD})
  void aRecordThatTurnsOutToBeLongStopsAtItsSize(int from) {
    RefinementStep step = new RefinementStep(2, RefinementStep.MAX_BIAS);
    assertThat(step.target(from, new Posting(2, 131, Sketch.EMPTY), BOUNDS))
        .isGreaterThan(RefinementLevels.SIZE);
    assertThat(step.target(from, new Posting(2, 132, Sketch.EMPTY), BOUNDS))
        .isEqualTo(RefinementLevels.SIZE);
  }
}
