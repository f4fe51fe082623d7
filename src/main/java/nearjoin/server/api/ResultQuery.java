package nearjoin.server.api;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.Result;
import nearjoin.server.node.PinnedResult;
import nearjoin.server.review.PairListing;
import nearjoin.server.review.PairName;
import nearjoin.server.review.Selection;
import nearjoin.server.review.Window;

/** The query parameters that all readers of results share. */
record ResultQuery(Request request, ResultQuery.Results results) {
  static final List<String> WINDOW = List.of("run", "offset", "limit");
  static final List<String> SELECTION = List.of("office", "kind", "min_percent");
  static final List<String> LISTING = List.of("run", "format", "only", "cluster");
  static final List<String> PAIR = List.of("run", "office_a", "id_a", "office_b", "id_b");

  private static final long DEFAULT_LIMIT = 50;
  private static final long ALL_PERCENT = 100;

  /** Pins a complete run: the one with that number, or else the latest. */
  interface Results {
    PinnedResult open(OptionalLong run) throws InterruptedException;
  }

  private enum Only {
    NEW,
    GONE
  }

  PinnedResult pin() throws InterruptedException {
    return results.open(request.number("run").map(OptionalLong::of).orElseGet(OptionalLong::empty));
  }

  String required(String name) {
    return request
        .query(name)
        .orElseThrow(() -> Request.badInput("The query needs '" + name + "'."));
  }

  Window window(long mostItems) {
    return new Window(
        request.number("offset").orElse(0L),
        request.number("limit", mostItems).orElse(DEFAULT_LIMIT));
  }

  Selection selection() {
    int leastPercent = request.number("min_percent", ALL_PERCENT).orElse(0L).intValue();
    return new Selection(request.query("office"), request.query("kind"), leastPercent);
  }

  PairName pairName() {
    return new PairName(
        required("office_a"), required("id_a"), required("office_b"), required("id_b"));
  }

  PairFormat format() {
    return choice("format", PairFormat.values()).orElse(PairFormat.CSV);
  }

  PairListing listing(PinnedResult pinned) throws InterruptedException {
    return wholeListing(pinned).narrowedTo(selection());
  }

  <T extends Enum<T>> Optional<T> choice(String name, T[] choices) {
    return request.query(name).map(text -> Request.choice(name, text, choices));
  }

  private PairListing wholeListing(PinnedResult pinned) throws InterruptedException {
    Result result = pinned.result();
    Optional<Only> only = choice("only", Only.values());
    Optional<Long> cluster = request.number("cluster");
    if (only.isEmpty()) {
      return cluster
          .map(it -> PairListing.ofCluster(result, it))
          .orElseGet(() -> PairListing.all(result));
    }
    if (cluster.isPresent()) {
      throw Request.badInput("The query takes 'only' or 'cluster', not both.");
    }
    long baseRun = pinned.report().base();
    Result base = baseRun == 0 ? Result.EMPTY : results.open(OptionalLong.of(baseRun)).result();
    return only.get() == Only.NEW
        ? PairListing.gained(base, result)
        : PairListing.lost(base, result);
  }
}
