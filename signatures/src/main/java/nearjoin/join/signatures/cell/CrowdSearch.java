package nearjoin.join.signatures.cell;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.RowRange;
import nearjoin.join.signatures.cell.storage.Segment;
import nearjoin.records.tokens.Threshold;

/**
 * Finds the rows of sealed segments that have a partner: a join at a crowd limit of 1, which
 * changes no segment.
 *
 * @param memoryBytes see {@link Tuning#memoryBytes}
 */
public record CrowdSearch(Threshold threshold, Tuning tuning, long memoryBytes) {
  /** Twice the pairs of rows in a join. It is exact modulo 2^64, which billions of rows pass. */
  public static long orderedPairs(long heldRows, long otherRows, boolean within) {
    return Passes.twicePairs(heldRows, otherRows, within);
  }

  /**
   * Returns the {@link #orderedPairs} that the search was given.
   *
   * @param within whether the held rows also meet each other
   * @param crowded takes each such row's id, perhaps more than once
   */
  public long run(List<Segment> held, List<Segment> others, boolean within, LongConsumer crowded)
      throws InterruptedException {
    return new PairSearch(threshold, tuning.within(memoryBytes), memoryBytes, 1)
        .run(
            RowRange.allOf(held, Segment::liveRows),
            RowRange.allOf(others, Segment::liveRows),
            within,
            found -> Arrays.stream(found.newlyCrowded()).forEach(crowded),
            _ -> {});
  }
}
