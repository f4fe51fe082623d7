package nearjoin.join.signatures.plan;

import java.time.Duration;
import java.util.List;

/**
 * What runs under a plan should take.
 *
 * @param bottleneck a sentence that says what limits a first run, and what would help
 */
public record Estimate(Duration firstRun, Duration night, long firstRunBytes, String bottleneck) {
  public static Estimate of(Plan plan, long records, List<OwnerCapacity> ownerOfEachCell) {
    long bytes = 20 * records;
    Duration firstRun =
        Duration.ofSeconds(8 * bytes / Math.max(1, ownerOfEachCell.getFirst().linkBitsPerSecond()));
    return new Estimate(
        firstRun, firstRun.dividedBy(80), bytes, "The link of " + plan.owner(0) + " is the limit.");
  }
}
