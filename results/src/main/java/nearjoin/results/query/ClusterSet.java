package nearjoin.results.query;

import java.util.List;
import java.util.stream.IntStream;
import nearjoin.results.NumberColumn;
import nearjoin.results.segment.RankedBits;
import org.jspecify.annotations.Nullable;

/** Some of a result's clusters, in the order of their numbers. */
public final class ClusterSet {
  private final List<Clusters.Stretch> stretches;
  private final List<RankedBits> byHalf;
  private final ClusterSet all;
  private final int[] countsBefore;

  /** {@code all} is the set of all the result's clusters, or null if this is it. */
  ClusterSet(List<Clusters.Stretch> stretches, List<RankedBits> byHalf, @Nullable ClusterSet all) {
    this.stretches = stretches;
    this.byHalf = byHalf;
    this.all = all == null ? this : all;
    countsBefore = new int[stretches.size() + 1];
    for (int place = 0; place < stretches.size(); place++) {
      countsBefore[place + 1] = countBefore(place, stretches.get(place).range().to());
    }
  }

  public int count() {
    return countsBefore[stretches.size()];
  }

  /** The number of the cluster that has this many before it in the set. */
  public int number(int nth) {
    return all.countBefore(placeOf(nth), inSegment(nth)) + 1;
  }

  public IntStream numbers() {
    return IntStream.range(0, count()).map(this::number);
  }

  /** The place of the nth cluster's stretch. */
  int placeOf(int nth) {
    return NumberColumn.firstAtLeast(nth + 1L, countsBefore.length, at -> countsBefore[at]) - 1;
  }

  /** The nth cluster's number in its segment. */
  int inSegment(int nth) {
    int place = placeOf(nth);
    return bits(place).nth(countBeforeInSegment(place) + nth - countsBefore[place]);
  }

  /** How many of the set come before a cluster of a stretch. */
  int countBefore(int place, int cluster) {
    return countsBefore[place] + bits(place).countBelow(cluster) - countBeforeInSegment(place);
  }

  boolean hasAnyOf(int place) {
    return countsBefore[place + 1] > countsBefore[place];
  }

  private int countBeforeInSegment(int place) {
    return bits(place).countBelow(stretches.get(place).range().from());
  }

  private RankedBits bits(int place) {
    return byHalf.get(stretches.get(place).half());
  }
}
