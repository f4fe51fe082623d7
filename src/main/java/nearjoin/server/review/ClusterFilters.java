package nearjoin.server.review;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.verdicts.Mark;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.results.query.ClusterFilter;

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

  static ClusterFilter standing(Selection.VerdictFilter standing, Verdicts verdicts) {
    if (standing == Selection.VerdictFilter.NONE) {
      return verdicts.unreviewed();
    } else if (standing == Selection.VerdictFilter.PENDING) {
      return verdicts.having(Mark::isPending);
    }
    Verdict.Finding finding = Verdict.Finding.valueOf(standing.name());
    return verdicts.having(mark -> mark.finding() == finding);
  }
}
