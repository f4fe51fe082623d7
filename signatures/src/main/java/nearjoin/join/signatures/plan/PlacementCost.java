package nearjoin.join.signatures.plan;

import java.time.Duration;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Weighs bytes against time, as a logarithm: 0.01 more is as bad as 1% more bytes. Bytes come
 * first, so halving the time is worth about a seventh more bytes, unless a deadline is at stake.
 * Bytes within a site weigh nothing here, since {@link Sites} keeps them within their limit.
 */
record PlacementCost(CostModel model, Sites sites, int offices, Duration deadline) {
  private static final double WEIGHT_OF_TIME = 0.2;
  private static final double WEIGHT_OF_LATENESS = 2;

  /** Estimates are rough, so a run should fit this many times into its deadline. */
  private static final double SAFETY = 2;

  /** What the sample for cuts, and the cuts' own bytes, may cost. */
  private static final double LEAST_GAIN = 0.02;

  private static final double CONNECTION_BYTES = 2000;

  /** The share of a signature's bytes that smaller batches lose when the cells double. */
  private static final double LOSS_IN_HALF_A_BATCH = 0.012;

  /** The mean of the costs of a first run and of a night. */
  double of(List<CellLoad> cells) {
    List<CellLoad> loads = sites.share(cells, model);
    double bytes = loads.stream().mapToDouble(model::bytes).sum();
    double halvings =
        loads.stream().mapToDouble(it -> -it.share() * Math.log(it.share()) / Math.log(2)).sum();
    bytes *= 1 + LOSS_IN_HALF_A_BATCH * halvings;
    // Cutoffs and verification take about three more for each office.
    double connections = (loads.size() + 3) * CONNECTION_BYTES * offices;
    double firstRun = cost(bytes + connections, most(loads, model::firstRunSeconds));
    double night =
        cost(bytes * CostModel.NEW_IN_A_NIGHT + connections, most(loads, model::nightSeconds));
    return (firstRun + night) / 2 + excess(most(loads, model::diskUse));
  }

  /** Whether perfect cuts would pay, with shares in proportion to the owners' speeds. */
  boolean mayGainFromCuts(List<OwnerCapacity> candidates) {
    double alone = of(List.of(new CellLoad(candidates.getFirst(), 1)));
    return IntStream.rangeClosed(2, candidates.size())
        .anyMatch(count -> of(bySpeed(candidates.subList(0, count))) < alone - LEAST_GAIN);
  }

  private List<CellLoad> bySpeed(List<OwnerCapacity> owners) {
    ToDoubleFunction<OwnerCapacity> speed = it -> 1 / model.firstRunSeconds(new CellLoad(it, 1));
    double all = owners.stream().mapToDouble(speed).sum();
    return owners.stream().map(it -> new CellLoad(it, speed.applyAsDouble(it) / all)).toList();
  }

  private double cost(double bytes, double seconds) {
    return Math.log(bytes)
        + WEIGHT_OF_TIME * Math.log(seconds + 2 * CostModel.FIXED_SECONDS)
        + excess(SAFETY * seconds / Math.max(1, deadline.toSeconds()));
  }

  private static double excess(double use) {
    return WEIGHT_OF_LATENESS * Math.log(Math.max(1, use));
  }

  private static double most(List<CellLoad> loads, ToDoubleFunction<CellLoad> measure) {
    return loads.stream().mapToDouble(measure).max().orElseThrow();
  }
}
