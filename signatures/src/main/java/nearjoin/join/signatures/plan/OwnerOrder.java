package nearjoin.join.signatures.plan;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * An owner's own signatures need not travel, so a large office goes before one that is no faster.
 */
final class OwnerOrder {
  /** It must have one in so many of all records more. For less, the given order has its reasons. */
  private static final int LEAST_GAIN = 20;

  private static final double MOST_SLOWDOWN = 1.1;

  private OwnerOrder() {}

  static List<OwnerCapacity> of(
      List<OwnerCapacity> bestFirst, Map<String, Long> recordsByOffice, CostModel model) {
    ToLongFunction<OwnerCapacity> records = it -> recordsByOffice.getOrDefault(it.office(), 0L);
    long all = recordsByOffice.values().stream().mapToLong(Long::longValue).sum();
    OwnerCapacity best = bestFirst.getFirst();
    Stream<OwnerCapacity> largest =
        bestFirst.stream()
            .filter(it -> LEAST_GAIN * (records.applyAsLong(it) - records.applyAsLong(best)) > all)
            .filter(it -> seconds(it, model) <= MOST_SLOWDOWN * seconds(best, model))
            .filter(it -> model.diskUse(new CellLoad(it, 1)) <= 1)
            .max(Comparator.comparingLong(records))
            .stream();
    return Stream.concat(largest, bestFirst.stream()).distinct().toList();
  }

  private static double seconds(OwnerCapacity owner, CostModel model) {
    return model.firstRunSeconds(new CellLoad(owner, 1));
  }
}
