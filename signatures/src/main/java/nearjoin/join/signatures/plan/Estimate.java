package nearjoin.join.signatures.plan;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * What runs under a plan should take, within a factor of about two.
 *
 * @param bottleneck a sentence that says what limits a first run, and what would help
 */
public record Estimate(Duration firstRun, Duration night, String bottleneck) {
  /** The part of either time that does not depend on the records. */
  public static final double FIXED_SECONDS = CostModel.FIXED_SECONDS;

  /** The share of the records that the night is taken to bring. */
  public static final double NEW_IN_A_NIGHT = CostModel.NEW_IN_A_NIGHT;

  /** For owners that share no site. */
  public static Estimate of(Plan plan, long records, List<OwnerCapacity> ownerOfEachCell) {
    return of(plan, records, ownerOfEachCell, Sites.NONE);
  }

  public static Estimate of(
      Plan plan, long records, List<OwnerCapacity> ownerOfEachCell, Sites sites) {
    CostModel model = CostModel.of(plan.order(), plan.lengths(), records);
    List<CellLoad> loads = sites.share(CellLoad.ofEach(plan, ownerOfEachCell), model);
    CellLoad slowest = Collections.max(loads, Comparator.comparingDouble(model::firstRunSeconds));
    CellLoad fullest = Collections.max(loads, Comparator.comparingDouble(model::diskUse));
    return new Estimate(
        duration(model.firstRunSeconds(slowest)),
        duration(loads.stream().mapToDouble(model::nightSeconds).max().orElseThrow()),
        model.diskUse(fullest) > 1 ? diskLimit(model, fullest) : timeLimit(model, slowest));
  }

  /** For two rules, which mostly share their owners. */
  public Estimate plus(Estimate other) {
    return new Estimate(
        firstRun.plus(other.firstRun).minus(duration(0)),
        night.plus(other.night).minus(duration(0)),
        firstRun.compareTo(other.firstRun) < 0 ? other.bottleneck : bottleneck);
  }

  public Estimate withNight(Duration measured) {
    return new Estimate(firstRun, measured, bottleneck);
  }

  private static Duration duration(double seconds) {
    return Duration.ofSeconds(Math.round(seconds + CostModel.FIXED_SECONDS));
  }

  private static String diskLimit(CostModel model, CellLoad load) {
    return sentence(
        load,
        "needs about %,.0f MB of disk for them, but has %,.0f MB. An owner with more disk would help.",
        model.diskBytes(load) / 1e6,
        load.diskBytes() / 1e6);
  }

  private static String timeLimit(CostModel model, CellLoad load) {
    if (model.linkSeconds(load) >= model.joinSeconds(load)) {
      return sentence(
          load,
          "receives about %,.0f MB at %,.1f Mbit/s. An owner with a faster link would help.",
          model.bytes(load) / 1e6,
          load.owner().linkBitsPerSecond() / 1e6);
    }
    return sentence(
        load,
        "joins them in about %,.0f s on %.0f of its cores. An owner with more cores would help.",
        model.joinSeconds(load),
        load.owner().cores());
  }

  private static String sentence(CellLoad load, String limit, double need, double supply) {
    String start = "The office %s gets the signatures of %.0f%% of the records, and ";
    return String.format(
        Locale.ROOT, start + limit, load.owner().office(), 100 * load.share(), need, supply);
  }
}
