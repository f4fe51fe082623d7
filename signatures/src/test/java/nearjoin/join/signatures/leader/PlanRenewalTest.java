package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.leader.PlanRenewal.Step;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.PlanLearner;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.Test;

/** Sizes that are too large to run, in millions of records. Each night adds one. */
class PlanRenewalTest {
  private static final long MILLION = 1_000_000;

  private final Map<String, byte[]> kept = new HashMap<>();

  @Test
  void aPlanThatWouldHalveSlowNightsIsAnnouncedFirst() throws InterruptedException {
    Layout present = layout(20, 1);
    assertThat(stepAt(present, 79)).isEqualTo(Step.KEEP);
    assertThat(stepAt(present, 88)).isEqualTo(Step.REVIEW);

    renewalAt(88).noteReview(present, layout(88, 32), window(88));

    assertThat(stepAt(present, 98)).isEqualTo(Step.KEEP);
    assertThat(renewalAt(98).notice(present, window(98)).orElseThrow()).startsWith("At 99,000,000");
    assertThat(stepAt(present, 99)).isEqualTo(Step.RENEW);
  }

  @Test
  void aPlanThatWouldGainLittleIsLookedAtAgainAtTwiceTheSize() throws InterruptedException {
    Layout present = layout(20, 1);
    renewalAt(88).noteReview(present, layout(88, 1), window(88));

    assertThat(renewalAt(175).notice(present, window(175))).isEmpty();
    assertThat(stepAt(present, 175)).isEqualTo(Step.KEEP);
    assertThat(stepAt(present, 176)).isEqualTo(Step.REVIEW);
  }

  @Test
  void aLargeRegistryIsOnlyAdvised() throws InterruptedException {
    Layout present = layout(2400, 8);
    renewalAt(10_000).noteReview(present, layout(10_000, 64), window(10_000));

    assertThat(stepAt(present, 19_000)).isEqualTo(Step.KEEP);
    assertThat(renewalAt(19_000).notice(present, window(19_000)).orElseThrow())
        .contains("would halve", "--plan-for");
  }

  private Step stepAt(Layout layout, long millions) {
    return renewalAt(millions).next(layout, millions * MILLION, window(millions));
  }

  private PlanRenewal renewalAt(long millions) {
    var held = Map.of("a", new OpenRuns.BaseCutoff(cutoffs(millions - 1).get("a"), 0));
    var base = new OpenRuns.Base(1, MatchSettings.DEFAULT, null, new byte[0], held);
    return new PlanRenewal(new KeptValues(Optional.of(base), kept));
  }

  private static OpenRuns.Window window(long millions) {
    var runs = List.of(new OpenRuns.Run(2, true, cutoffs(millions)));
    var pool = new OpenRuns.Pool(List.of("a"), Set.of(), List.of(), Map.of(), Set.of(), false);
    return new OpenRuns.Window(
        2, 0, MatchSettings.DEFAULT, List.of("a"), pool, Duration.ZERO, runs, 4, 0);
  }

  private static Layout layout(long millions, int cores) throws InterruptedException {
    var owners = List.of(new OwnerCapacity("a", 1L << 30, cores, 1L << 35, 1L << 45));
    Plan plan =
        PlanLearner.learn(
            MatchSettings.DEFAULT, cutoffs(millions), owners, Duration.ofHours(6), _ -> Map.of());
    return new Layout(plan, owners, plan.records(), plan.records());
  }

  private static SortedMap<String, Position> cutoffs(long millions) {
    long records = millions * MILLION;
    return new TreeMap<>(Map.of("a", new Position(0, records, 0, records, 600 * records)));
  }
}
