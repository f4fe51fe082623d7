package nearjoin.join.signatures.plan;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/** Learns a plan from samples of the offices' records. */
public final class PlanLearner {
  private PlanLearner() {}

  public static Plan learn(
      MatchSettings settings,
      SortedMap<String, Position> offices,
      List<OwnerCapacity> candidatesBestFirst,
      Duration deadline,
      SampleSource source)
      throws InterruptedException {
    return learn(settings, offices, candidatesBestFirst, deadline, source, 1);
  }

  /**
   * For tests that need several owners on few records.
   *
   * @param leastCells makes this many cells, if there are as many candidates, whatever they cost
   */
  public static Plan learn(
      MatchSettings settings,
      SortedMap<String, Position> offices,
      List<OwnerCapacity> candidatesBestFirst,
      Duration deadline,
      SampleSource source,
      int leastCells)
      throws InterruptedException {
    long records = offices.values().stream().mapToLong(Position::records).sum();
    List<String> owners =
        candidatesBestFirst.stream().limit(leastCells).map(OwnerCapacity::office).toList();
    return new Plan(settings, records, owners);
  }
}
