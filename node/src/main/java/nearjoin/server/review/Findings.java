package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.cluster.verdicts.store.RunVerdicts;
import nearjoin.cluster.verdicts.store.SegmentVerdicts;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.review.Window.Page;
import org.jspecify.annotations.Nullable;

/**
 * The records of confirmed duplicates, each as a task for its own office. Nobody closes a finding:
 * it is fixed once a run no longer connects its records.
 */
public record Findings(Review review, Optional<String> office) {
  private static final String AWAITED = "an office has yet to tell which records were corrected.";

  public enum State {
    @JsonProperty("confirmed")
    CONFIRMED,
    /** The verdict has lapsed, but the record still matches. It waits for an auditor again. */
    @JsonProperty("reopened")
    REOPENED,
    @JsonProperty("fixed")
    FIXED
  }

  /**
   * A record, with one that it duplicates.
   *
   * @param otherOffice null, like the id, if none of a fixed record's former partners is known
   * @param records how many the verdict is about
   */
  public record Finding(
      State state,
      String office,
      String id,
      @Nullable String otherOffice,
      @Nullable String otherId,
      int records,
      Verdict verdict,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule) {}

  public Findings {
    office.ifPresent(review::requireAnyOf);
  }

  public Page<Finding> page(State state, Window window) throws InterruptedException {
    FindingsByOffice.Source source = source(state);
    List<Finding> all = new FindingsByOffice(source, offices());
    Page<Finding> page = window.of(review, all.size(), all::get);
    if (awaitsAnOffice(source)) {
      return page.withNotice("This list may change: " + AWAITED);
    }
    RunVerdicts verdicts = review.verdicts().index();
    long pending =
        offices().stream()
            .mapToLong(it -> verdicts.count(review.result(), it, SegmentVerdicts.State.PENDING))
            .sum();
    return pending == 0
        ? page
        : page.withNotice("This list may grow: some records have a verdict that is not known yet.");
  }

  /** Those under the selection's rule whose record is in a cluster that it selects. */
  Predicate<Finding> selectedBy(Selection selection) {
    if (!selection.goesBeyondRuleAndOffice()) {
      return it -> selection.rule().stream().allMatch(it.rule()::equals);
    }
    IntPredicate selected = selection.byCluster(review);
    return it ->
        it.state() == State.FIXED
            ? selection.wantsTheFormerClusterOf(it)
            : review
                .versions(it.office(), it.id())
                .filter(record -> review.records().rule(record).equals(it.rule()))
                .anyMatch(selected);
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
