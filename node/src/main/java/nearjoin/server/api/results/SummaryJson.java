package nearjoin.server.api.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import nearjoin.records.tokens.Kinds;
import nearjoin.results.query.ResultSummary;
import nearjoin.server.review.InterimLabel;
import nearjoin.server.review.Review;

/** A run's report, with the figures of its result. */
final class SummaryJson {
  private static final long MAX_KINDS = 200;

  private SummaryJson() {}

  static ObjectNode of(Review review, List<Long> keptRuns) {
    ResultSummary summary = review.result().summary();
    ObjectNode json = RunJson.of(review.pinned().report());
    InterimLabel interim = review.interim();
    if (interim != null) {
      json.put("state", "incomplete")
          .put("pairs", summary.pairs())
          .putPOJO("losses", interim.losses().stream().map(RunJson::of).toList());
    }
    if (review.result().hasRules()) {
      json.putPOJO("pairs_by_rule", summary.pairsByRule());
    }
    return json.put("clusters", summary.clusters())
        .put("checksum", HexFormat.of().toHexDigits(summary.checksum()))
        .putPOJO("pairs_by_percent", summary.pairsByScore())
        .putPOJO("pairs_by_office", summary.pairsByOffice())
        .putPOJO("kinds", kinds(review))
        .putPOJO("kept_runs", keptRuns);
  }

  /** One spelling of each. */
  private static List<String> kinds(Review review) {
    Set<String> seen = new HashSet<>();
    return review.result().records().kinds().stream()
        .filter(kind -> seen.add(Kinds.key(kind)))
        .limit(MAX_KINDS)
        .sorted()
        .toList();
  }
}
