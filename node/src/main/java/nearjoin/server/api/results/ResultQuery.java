package nearjoin.server.api.results;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.records.tokens.Rule;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.Result;
import nearjoin.server.api.http.Request;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.review.Findings;
import nearjoin.server.review.PairListing;
import nearjoin.server.review.PairName;
import nearjoin.server.review.Review;
import nearjoin.server.review.Selection;
import nearjoin.server.review.Window;

/** The query parameters that readers of results share. */
record ResultQuery(Request request) {
  static final List<String> WINDOW = List.of("offset", "limit");
  static final List<String> PAIR_FILTERS =
      List.of("rule", "office", "kind", "min_percent", "below_percent");
  static final List<String> FILTERS =
      Stream.concat(
              PAIR_FILTERS.stream(),
              Stream.of("show", "verdict", "assignee", "min_size", "max_size"))
          .toList();
  static final List<String> LISTING =
      Stream.concat(FILTERS.stream(), Stream.of("format", "only", "cluster")).toList();
  static final List<String> PAIR = List.of("office_a", "id_a", "office_b", "id_b", "rule");

  private static final long DEFAULT_LIMIT = 50;
  private static final long ALL_PERCENT = 100;

  private enum Only {
    NEW,
    GONE
  }

  private enum Show {
    ALL,
    NEW,
    UNREVIEWED
  }

  Window window(long mostItems) {
    return new Window(
        request.number("offset").orElse(0L),
        request.number("limit", mostItems).orElse(DEFAULT_LIMIT));
  }

  Selection selection(Review review) {
    return uncheckedSelection().checkedAgainst(review);
  }

  private Selection uncheckedSelection() {
    Show show = request.choice("show", Show.values()).orElse(Show.ALL);
    Optional<Selection.VerdictFilter> verdict =
        request.choice("verdict", Selection.VerdictFilter.values());
    if (show == Show.UNREVIEWED && verdict.isPresent()) {
      throw Request.badInput("The query takes 'show=unreviewed' or 'verdict', not both.");
    }
    return new Selection(
        request.query("rule"),
        request.query("office"),
        request.query("kind"),
        request.number("min_percent", ALL_PERCENT).orElse(0L).intValue(),
        request
            .number("below_percent", ALL_PERCENT)
            .map(Long::intValue)
            .orElse(Selection.ABOVE_ALL_SCORES),
        show == Show.NEW,
        show == Show.UNREVIEWED ? Optional.of(Selection.VerdictFilter.NONE) : verdict,
        request.query("assignee"),
        request.number("min_size").orElse(2L),
        request.number("max_size").orElse(Long.MAX_VALUE));
  }

  PairName pairName() {
    return new PairName(
        request.required("office_a"),
        request.required("id_a"),
        request.required("office_b"),
        request.required("id_b"),
        request.query("rule").orElse(Rule.NONE));
  }

  PairFormat format() {
    return request.choice("format", PairFormat.values()).orElse(PairFormat.CSV);
  }

  Findings findings(Review review) {
    return new Findings(review, request.query("office"));
  }

  Findings.State findingState() {
    return request.choice("state", Findings.State.values()).orElse(Findings.State.CONFIRMED);
  }

  PairListing listing(Reviews reviews, Review review) throws InterruptedException {
    Optional<Only> only = request.choice("only", Only.values());
    Optional<Long> cluster = request.number("cluster");
    if (cluster.isPresent()) {
      request.refuse(List.of("only"), "'cluster'");
      return PairListing.ofCluster(review, cluster.get(), selection(review));
    } else if (only.isEmpty()) {
      return PairListing.selected(review, selection(review));
    }
    Optional<PinnedResult> base = reviews.baseOf(review);
    return only.get() == Only.GONE
        ? gone(base, review)
        : PairListing.gained(
            base.map(PinnedResult::result).orElse(Result.EMPTY), review, selection(review));
  }

  PairListing gone(Optional<PinnedResult> base, Review review) {
    return PairListing.lost(base, review, uncheckedSelection());
  }
}
