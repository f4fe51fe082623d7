package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.query.Result;
import org.junit.jupiter.api.Test;

/** When a run starts from nothing by choice. The base run has two offices of 1,000 records. */
class RenewalTest {
  private static final long FIRST_PAIRS = 100_000_000;
  private static final Position BASE = at(1000, 1000);
  private static final Position SMALL_DAY = at(1010, 1005);
  private static final OrderAge AFTER_A_NIGHT =
      OrderAge.ofNew(2000, FIRST_PAIRS).afterNight(0, FIRST_PAIRS);
  private static final OrderAge DRIFTED = AFTER_A_NIGHT.afterNight(0, 7 * FIRST_PAIRS);

  @Test
  void turnoverAndGrowthRenewTheOrder() {
    assertThat(reason(AFTER_A_NIGHT, SMALL_DAY, SMALL_DAY)).isEmpty();
    assertThat(reason(AFTER_A_NIGHT, at(1600, 1000), at(1600, 1000))).isEmpty();
    assertThat(reason(AFTER_A_NIGHT, at(2000, 900), at(2000, 900))).contains("died");
    assertThat(reason(AFTER_A_NIGHT, at(3001, 3001), BASE)).contains("doubled");
  }

  @Test
  void longListsRenewTheOrderUnlessGrowthExplainsThem() {
    assertThat(reason(DRIFTED, SMALL_DAY, BASE)).contains("stale");
    assertThat(reason(DRIFTED, at(1500, 1500), at(1500, 1500))).isEmpty();
  }

  @Test
  void aNightWithNoChangeRenewsNothing() {
    assertThat(reason(DRIFTED, BASE, BASE)).isEmpty();
  }

  @Test
  void anOfficeThatRetiresOrStartsAfreshLeavesNoDeadPostings() {
    assertThat(reason(AFTER_A_NIGHT, SMALL_DAY)).isEmpty();
    RunInput input = input(AFTER_A_NIGHT, at(1100, 1000), BASE);
    assertThat(PassPlan.of(input, 1, Set.of("office-1")).reason()).isEmpty();
  }

  private static String reason(OrderAge age, Position... cutoffs) {
    return PassPlan.of(input(age, cutoffs), 0, Set.of()).reason();
  }

  private static RunInput input(OrderAge age, Position... cutoffs) {
    MatchSettings settings = MatchSettings.DEFAULT;
    byte[] checkpoint =
        new JoinCheckpoint(JoinCheckpoint.rules(settings), 1, 0, List.of(), age).encode();
    RunInput.Base base = new RunInput.Base(named(BASE, BASE), Result.EMPTY.blocks(), checkpoint);
    return new RunInput(3, settings, named(cutoffs), List.of("office-0"), base, true, true, true);
  }

  private static SortedMap<String, Position> named(Position... cutoffs) {
    SortedMap<String, Position> offices = new TreeMap<>();
    for (Position cutoff : cutoffs) {
      offices.put("office-" + offices.size(), cutoff);
    }
    return offices;
  }

  private static Position at(long sequence, long records) {
    return new Position(0, sequence, 0, records, 0);
  }
}
