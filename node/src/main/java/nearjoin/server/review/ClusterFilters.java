package nearjoin.server.review;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.segment.SegmentClusters;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.Mark;
import nearjoin.verdicts.store.RunVerdicts;

/** The filters of clusters that only auditors need. */
final class ClusterFilters {
  private ClusterFilters() {}

  /** An empty list is no limit. */
  static ClusterFilter withAnyOffice(List<String> offices) {
    if (offices.isEmpty()) {
      return ClusterFilter.ALL;
    }
    return (result, segment, clusters) -> {
      BitSet passing = new BitSet();
      for (String office : offices) {
        BitSet ofOffice = (BitSet) clusters.clone();
        ClusterFilter.withRecord(Optional.of(office), Optional.empty())
            .narrow(result, segment, ofOffice);
        passing.or(ofOffice);
      }
      clusters.and(passing);
    };
  }

  static ClusterFilter sized(long least, long most) {
    if (least <= 2 && most == Long.MAX_VALUE) {
      return ClusterFilter.ALL;
    }
    return (_, segment, clusters) ->
        segment.clusters().ranges().stream()
            .filter(range -> range.size() < least || range.size() > most)
            .forEach(range -> clusters.clear(range.from(), range.to()));
  }

  /**
   * The other filters find a wanted record and a wanted score in a cluster, but not that one pair
   * has both.
   */
  static ClusterFilter withFittingPair(Review review, Selection selection) {
    boolean byRecord = selection.office().isPresent() || selection.kind().isPresent();
    boolean byScore = !selection.wantsPercent(0) || !selection.wantsPercent(100);
    int testsOfRecords = (byRecord ? 1 : 0) + (review.isLimited() ? 1 : 0);
    if (!byScore && testsOfRecords < 2) {
      return ClusterFilter.ALL;
    }
    PairFilter filter = new PairFilter(review, selection);
    return (_, segment, clusters) -> {
      SegmentClusters all = segment.clusters();
      IntPredicate fits =
          cluster -> {
            boolean lowest = selection.wantsPercent(all.lowestPercent(cluster));
            boolean highest = selection.wantsPercent(all.highestPercent(cluster));
            boolean certain =
                switch (testsOfRecords) {
                  case 0 -> lowest || highest;
                  case 1 -> lowest && highest;
                  default -> false;
                };
            if (certain) {
              return true;
            }
            return filter
                .firstAmong(
                    Arrays.stream(all.members(cluster))
                        .map(record -> segment.firstRecord() + record)
                        .filter(review::sees)
                        .toArray())
                .isPresent();
          };
      all.ranges().stream()
          .filter(range -> range.size() > 2)
          .flatMapToInt(range -> IntStream.range(range.from(), range.to()))
          .filter(cluster -> clusters.get(cluster) && !fits.test(cluster))
          .forEach(clusters::clear);
    };
  }

  static ClusterFilter standing(Selection.VerdictFilter standing, Verdicts verdicts) {
    return switch (standing) {
      case NONE -> verdicts.unreviewed();
      case PAIRS -> {
        RunVerdicts index = verdicts.index();
        yield (result, segment, clusters) -> {
          index.unreviewed().narrow(result, segment, clusters);
          index.withJudgedPairs().narrow(result, segment, clusters);
        };
      }
      case PENDING -> verdicts.having(Mark::isPending);
      case CONFLICT -> verdicts.inConflict();
      case DUPLICATE, DISTINCT, UNSURE -> {
        Verdict.Finding finding = Verdict.Finding.valueOf(standing.name());
        yield verdicts.having(mark -> mark.finding() == finding);
      }
    };
  }
}
