package nearjoin.join.postings.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.Threshold;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutTest {
  @ParameterizedTest
  @CsvSource({
    "10, 100, 1, 1",
    "20, 50000, 8, 1",
    "1000, 50000, 13, 1",
    "200, 1000000, 100, 1",
    "600, 4000000, 150, 4"
  })
  void shardsFollowTheDataButStayFew(int offices, long recordsEach, int shards, long weight) {
    var cutoffs =
        Collections.nCopies(
            offices, new Position(0, recordsEach, 0, recordsEach, 600 * recordsEach));

    assertThat(
            Layout.plan(cutoffs, Threshold.DEFAULT, offices, 6000, Layout.FULL_HASH_BITS).shards())
        .isEqualTo(shards);
    assertThat(Layout.weight(cutoffs, Threshold.DEFAULT, shards)).isEqualTo(weight);
  }
}
