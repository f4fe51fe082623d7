package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;

class SliceChoiceTest {
  @Test
  void theFitNeighboursOfAnUnfitHeadKeepTheirSegments() throws InterruptedException {
    var cutoffs = new TreeMap<>(Map.of("a", new Position(0, 10, 0, 10, 6000)));
    var heads = List.of(new OwnerCapacity("unfit", 1L << 30, 1, 1L << 35, 1L << 45));
    Plan plan =
        PlanLearner.learn(
            MatchSettings.DEFAULT, cutoffs, heads, Duration.ofHours(6), _ -> Map.of());
    var sites = Map.of("fit", "north", "unfit", "north");
    var pool =
        new OpenRuns.Pool(
            List.of("fit"), Set.of("fit"), List.of("fit", "unfit"), sites, Set.of(), false);
    var runs = List.of(new OpenRuns.Run(1, true, cutoffs));
    var window =
        new OpenRuns.Window(
            1, 0, MatchSettings.DEFAULT, List.of("a"), pool, Duration.ZERO, runs, 3, 0);

    var slicing = new SliceChoice(window).of(new Layout(plan, heads, 10, 10), 0);

    assertThat(slicing.hubs()).containsExactly("fit");
    assertThat(slicing.leaving()).doesNotContain("fit");
  }
}
