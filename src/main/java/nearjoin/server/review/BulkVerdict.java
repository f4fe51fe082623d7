package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.results.NumberColumn;
import nearjoin.results.query.ClusterSet;
import org.jspecify.annotations.Nullable;

/**
 * What one verdict for a selection did.
 *
 * @param beyondScope how many selected clusters the user may not judge as a whole
 * @param nextFrom the cluster at which to go on, if the limit was reached
 */
public record BulkVerdict(
    long saved,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long beyondScope,
    @Nullable Integer nextFrom) {

  /** What to give. It has a finding, an assignee or both. */
  public record Given(
      Verdict.@Nullable Finding finding, @Nullable String note, @Nullable String assignee) {}

  /**
   * Of the selected clusters from a number on, fills in those without a verdict that the user may
   * judge.
   *
   * @param seen the revision of the list that the user saw, or {@link Verdicts#ANY}
   */
  public static BulkVerdict give(
      Review review, Selection selection, Given given, long seen, long from, long limit)
      throws InterruptedException {
    ClusterSet chosen = selection.clusters(review);
    int start = NumberColumn.firstAtLeast(from, chosen.count(), chosen::number);
    int end = (int) Math.min(chosen.count(), start + limit);
    LongAdder beyondScope = new LongAdder();
    Stream<int[]> subjects =
        IntStream.range(start, end)
            .mapToObj(
                at ->
                    new VerdictSubject(review, review.clusters().get(chosen.number(at)).records()))
            .mapMulti(
                (subject, taken) -> {
                  if (subject.isWhollyVisible()) {
                    taken.accept(subject.records());
                  } else {
                    beyondScope.increment();
                  }
                });
    Verdict verdict =
        VerdictSubject.signed(
            review, given.finding, Objects.requireNonNullElse(given.note, ""), given.assignee);
    return new BulkVerdict(
        review.verdicts().putAll(subjects, verdict, seen),
        beyondScope.sum(),
        end < chosen.count() ? chosen.number(end) : null);
  }
}
