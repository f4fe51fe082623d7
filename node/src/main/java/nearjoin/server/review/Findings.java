package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.review.Window.Page;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.RecordStates;
import nearjoin.verdicts.store.SegmentVerdicts;
import org.jspecify.annotations.Nullable;

/**
 * The records of confirmed duplicates, each as a task for its own office. Nobody closes a finding:
 * its state follows from its verdict and the run.
 */
public record Findings(Review review, Optional<String> office) {
  private static final String AWAITED = "an office has yet to tell which records were corrected.";

  public enum State {
    @JsonProperty("confirmed")
    CONFIRMED,
    /** The verdict has lapsed, but the record still matches. It waits for an auditor again. */
    @JsonProperty("reopened")
    REOPENED,
    /** A record was deleted, or edited so that the confirmed rules no longer pair the two. */
    @JsonProperty("fixed")
    FIXED,
    /** The pair has gone for another cause. */
    @JsonProperty("unpaired")
    UNPAIRED,
    /** The pair has gone, and an office has yet to tell why. */
    @JsonProperty("pending")
    PENDING;

    boolean isGone() {
      return this != CONFIRMED && this != REOPENED;
    }
  }

  /**
   * A record, with one that it duplicates.
   *
   * @param otherOffice null, like the id, if none of the record's former partners is known
   * @param records how many the verdict is about
   * @param rule one that pairs the two, or had
   * @param cause set if it is unpaired
   */
  public record Finding(
      State state,
      String office,
      String id,
      @Nullable String otherOffice,
      @Nullable String otherId,
      int records,
      Verdict verdict,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule,
      @JsonIgnore List<String> rules,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cause) {}

  public Findings {
    office.ifPresent(review::requireAnyOf);
  }

  public Page<Finding> page(State state, Window window) throws InterruptedException {
    FindingsByOffice.Source source = source(state);
    List<Finding> all = new FindingsByOffice(source, offices());
    Page<Finding> page = window.of(review, all.size(), all::get);
    if (awaitsAnOffice(source)) {
      return page.withNotice("This list may grow: " + AWAITED);
    }
    RecordStates states = review.verdicts().states();
    long pending =
        offices().stream().mapToLong(it -> states.count(it, SegmentVerdicts.State.PENDING)).sum();
    return pending == 0
        ? page
        : page.withNotice(
            "This list may grow: some records have a verdict that is not known yet, or verdicts in conflict.");
  }

  /** Those whose record is in a cluster that it selects. */
  Predicate<Finding> selectedBy(Selection selection) {
    if (!selection.goesBeyondTheOffice()) {
      return _ -> true;
    }
    IntPredicate selected = selection.byCluster(review);
    return it ->
        it.state().isGone()
            ? selection.wantsTheFormerClusterOf(it)
            : review.versions(it.office(), it.id()).anyMatch(selected);
  }

  /** By office, each record once. It is for a file, which has no place for a notice. */
  List<Finding> list(State state) throws InterruptedException {
    FindingsByOffice.Source source = source(state);
    if (awaitsAnOffice(source)) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The list is not whole: " + AWAITED);
    }
    return new FindingsByOffice(source, offices());
  }

  private FindingsByOffice.Source source(State state) throws InterruptedException {
    return state == State.CONFIRMED
        ? new ConfirmedFindings(review)
        : LapsedFindings.of(review, state);
  }

  private boolean awaitsAnOffice(FindingsByOffice.Source source) {
    return source instanceof LapsedFindings lapsed && lapsed.awaitsAnOffice(offices());
  }

  private List<String> offices() {
    return office.map(List::of).orElseGet(review::visibleOffices);
  }
}
