package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.server.review.Window.Page;

/**
 * The records of confirmed duplicates, each as a task for its own office. Nobody closes a finding:
 * it is fixed once a run no longer connects its records.
 */
public record Findings(Review review, Optional<String> office) {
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
   * @param records how many the verdict is about
   */
  public record Finding(
      State state,
      String office,
      String id,
      String otherOffice,
      String otherId,
      int records,
      Verdict verdict,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule) {}

  public Findings {
    office.ifPresent(review::requireAnyOf);
  }

  public Page<Finding> page(State state, Window window) throws InterruptedException {
    List<Finding> all = list(state);
    return window.of(review, all.size(), all::get);
  }

  /** By office, each record once. */
  List<Finding> list(State state) throws InterruptedException {
    List<String> offices = office.map(List::of).orElseGet(review::visibleOffices);
    return new FindingsByOffice(
        state == State.CONFIRMED ? new ConfirmedFindings(review) : LapsedFindings.of(review, state),
        offices);
  }
}
