package nearjoin.server.api.results;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.api.http.Request;
import nearjoin.server.api.http.Response;
import nearjoin.server.node.Node;
import nearjoin.server.node.voter.PinnedInterim;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.review.InterimLabel;
import nearjoin.server.review.Review;
import nearjoin.server.review.ShownRecords;

/**
 * Opens the result that a request names, as its caller may see it. The default is never interim.
 */
public final class Reviews {
  static final List<String> SOURCE = List.of("run", "interim", "digest");

  private static final String NEWEST = "true";
  private static final int INTERIM_STATES_KEPT = 4;

  private final Node node;

  /** By id, so that an auditor's page stays on one while offices come back. */
  private final SequencedMap<String, PinnedInterim> recentInterims = new LinkedHashMap<>();

  public Reviews(Node node) {
    this.node = node;
  }

  Review open(Request request) throws InterruptedException {
    Review review = openAsItIsNow(request);
    if (!request.query("digest").stream().allMatch(review.digest()::equals)) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND,
          "The result of run %d does not have that digest. An erasure replaces a result, and renumbers its clusters."
              .formatted(review.run()));
    }
    return review;
  }

  private Review openAsItIsNow(Request request) throws InterruptedException {
    Optional<String> interim = request.query("interim");
    if (interim.isPresent()) {
      request.refuse(List.of("run"), "'interim'");
      return Review.of(openInterim(interim.get()), node.control(), request.caller());
    }
    OptionalLong run = request.number("run").map(OptionalLong::of).orElseGet(OptionalLong::empty);
    return Review.of(node.openResult(run), node.control(), request.caller());
  }

  /** By the time that a verdict arrives, the latest result may be another than the one on show. */
  Review openNamed(Request request) throws InterruptedException {
    if (request.query("interim").isEmpty()) {
      request.required("run");
    } else if (request.required("interim").equals(NEWEST)) {
      throw Request.badInput("A verdict needs the id of the interim result that was looked at.");
    }
    return open(request);
  }

  /** The run against which a run's pairs are new or gone. A first run has none. */
  Optional<PinnedResult> baseOf(Review review) throws InterruptedException {
    long base = review.pinned().report().base();
    return base == 0 ? Optional.empty() : Optional.of(node.openResult(OptionalLong.of(base)));
  }

  /** Empty also if the base is no longer kept, or the result is too incomplete to lack a pair. */
  Optional<PinnedResult> comparableBaseOf(Review review) throws InterruptedException {
    return review.interim() == null
        ? ifFound(() -> baseOf(review)).flatMap(base -> base)
        : Optional.empty();
  }

  ShownRecords shownIn(Review review) {
    return new ShownRecords(
        review,
        () -> {
          List<Review> all = new ArrayList<>();
          for (long run : keptRuns()) {
            ifFound(() -> review.at(node.openResult(OptionalLong.of(run)))).ifPresent(all::add);
          }
          ifFound(() -> Review.of(openInterim(NEWEST), node.control(), review.user()))
              .ifPresent(all::add);
          return all;
        });
  }

  Optional<Long> latestRun() throws InterruptedException {
    return ifFound(() -> node.openResult(OptionalLong.empty()).report().run());
  }

  List<Long> keptRuns() {
    return node.keptRuns();
  }

  Optional<InterimLabel> newestInterim() throws InterruptedException {
    return ifFound(() -> InterimLabel.of(openInterim(NEWEST)));
  }

  private static <T> Optional<T> ifFound(Parallel.Single<T> opening) throws InterruptedException {
    try {
      return Optional.of(opening.run());
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Says which result an answer is from. An interim one never has the header of a complete run. */
  static Response labelled(Response response, Review review) {
    return review.interim() == null
        ? response.withHeader("Nearjoin-Run", Long.toString(review.run()))
        : response.withHeader("Nearjoin-Incomplete", review.interim().id());
  }

  private void forgetInterims() {
    synchronized (recentInterims) {
      recentInterims.clear();
    }
  }

  private PinnedInterim openInterim(String id) throws InterruptedException {
    PinnedInterim newest;
    try {
      newest = node.openInterim();
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        forgetInterims();
      }
      throw e;
    }
    synchronized (recentInterims) {
      recentInterims.values().removeIf(it -> !node.isStillOffered(it));
      recentInterims.putLast(InterimLabel.of(newest).id(), newest);
      if (recentInterims.size() > INTERIM_STATES_KEPT) {
        recentInterims.pollFirstEntry();
      }
      PinnedInterim named = id.equals(NEWEST) ? newest : recentInterims.get(id);
      if (named == null) {
        throw new NearjoinException(
            ErrorCode.NOT_FOUND,
            "This voter has no interim result '"
                + id
                + "' any more. Ask for the newest, with interim=true.");
      }
      return named;
    }
  }
}
