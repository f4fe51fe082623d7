package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.results.NumberColumn;
import nearjoin.results.query.ClusterSet;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * What one verdict for a selection did.
 *
 * @param savedEarlier how many got it from the same user since the list was read, as by a call
 *     whose answer was lost. Only the call that starts at the top of the list counts them
 * @param pairsDiffer how many were left alone since one of their pairs has another verdict
 * @param beyondScope how many selected clusters the user may not judge as a whole
 * @param nextFrom the cluster at which to go on, if the limit was reached
 */
public record BulkVerdict(
    long saved,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long savedEarlier,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long pairsDiffer,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long beyondScope,
    @Nullable Integer nextFrom) {

  /** What to give. It has a finding, an assignee or both. */
  public record Given(
      Verdict.@Nullable Finding finding, @Nullable String note, @Nullable String assignee) {}

  /**
   * Of the selected clusters from a number on, fills in those without a verdict that the user may
   * judge. Nobody has looked at each, so none gets a finding that its own pairs contradict.
   *
   * @param seen the revision of the list that the user saw, or {@link Verdicts#ANY}
   */
  public static BulkVerdict give(
      Review review, Selection selection, Given given, long seen, long from, long limit)
      throws InterruptedException {
    ClusterSet chosen = selection.clusters(review);
    int start = NumberColumn.firstAtLeast(from, chosen.count(), chosen::number);
    int end = (int) Math.min(chosen.count(), start + limit);
    Verdict verdict =
        VerdictSubject.signed(
            review, given.finding, Objects.requireNonNullElse(given.note, ""), given.assignee);
    long earlier =
        from == 0 && seen != Verdicts.ANY ? givenSince(review, selection, verdict, seen) : 0;
    // Found before the first write, after which the index of verdicts would have to catch up.
    Set<Integer> contradicted =
        IntStream.range(start, end)
            .map(chosen::number)
            .filter(number -> isContradicted(review, number, given.finding))
            .boxed()
            .collect(Collectors.toSet());
    Set<Integer> judged =
        IntStream.range(start, end)
            .map(chosen::number)
            .filter(number -> sharedBy(review, number) != Ruling.NONE)
            .boxed()
            .collect(Collectors.toSet());
    LongAdder beyondScope = new LongAdder();
    Stream<int[]> subjects =
        IntStream.range(start, end)
            .map(chosen::number)
            .filter(number -> !contradicted.contains(number) && !judged.contains(number))
            .mapToObj(number -> new VerdictSubject(review, review.clusters().get(number).records()))
            .mapMulti(
                (subject, taken) -> {
                  if (subject.isWhollyVisible()) {
                    taken.accept(subject.records());
                  } else {
                    beyondScope.increment();
                  }
                });
    return new BulkVerdict(
        review.verdicts().putAll(subjects, verdict, seen),
        earlier,
        contradicted.size(),
        beyondScope.sum(),
        end < chosen.count() ? chosen.number(end) : null);
  }

  private static boolean isContradicted(
      Review review, int number, Verdict.@Nullable Finding finding) {
    if (finding == null) {
      return false;
    } else if (review.clusters().size(number) == 2) {
      Ruling shared = sharedBy(review, number);
      return shared != Ruling.NONE && shared.finding() != finding;
    }
    int[] records = review.clusters().get(number).records();
    JudgedPairs pairs = JudgedPairs.of(review, records);
    return pairs != null
        && (pairs.differFrom(finding)
            || EarlierVerdict.partsAround(review, records[0]).stream()
                .anyMatch(it -> it.ruling().finding() != finding))
        && review.verdicts().standing(records).ruling() == Ruling.NONE;
  }

  private static Ruling sharedBy(Review review, int cluster) {
    return review.result().rules().size() == 1
        ? Ruling.NONE
        : review.verdicts().sharedBy(review.clusters().get(cluster).records()[0]);
  }

  private static long givenSince(Review review, Selection selection, Verdict verdict, long seen) {
    IntPredicate selected = selection.howeverJudged().byCluster(review);
    return review
        .verdicts()
        .reader()
        .changedAfter(seen)
        .filter(
            it -> {
              Verdict stands = it.standing().verdict();

              return stands != null
                  && stands.run() == verdict.run()
                  && verdict.keepingAssigneeOf(stands).saysTheSameAs(stands)
                  && it.occurrence().underAllRules().stream()
                      .anyMatch(
                          one ->
                              one.isAWholeCluster() && selected.test(one.subject().records()[0]));
            })
        .count();
  }
}
