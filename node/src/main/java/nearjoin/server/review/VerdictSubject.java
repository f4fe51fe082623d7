package nearjoin.server.review;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import nearjoin.common.json.Json;
import nearjoin.results.query.Clusters;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * A pair or a whole cluster, as something to judge or assign.
 *
 * @param records ascending
 */
public record VerdictSubject(Review review, int[] records) {

  /**
   * A smaller cluster that was judged before this one grew.
   *
   * @param first one of its records
   */
  public record Part(
      int records,
      RecordRow first,
      @Nullable Verdict verdict,
      boolean pending,
      List<Verdicts.Change> history) {}

  public static VerdictSubject ofCluster(Review review, long number) {
    return new VerdictSubject(review, review.cluster(number).records());
  }

  public static VerdictSubject ofPair(Review review, PairName name) {
    return new VerdictSubject(
        review,
        review
            .pair(name)
            .orElseThrow(
                () -> Review.notFound("These records are no pair in " + review.title() + ".")));
  }

  public VerdictState state() {
    return VerdictState.of(review, records);
  }

  /** The state, with all that has led to it, as of one moment. */
  public ObjectNode withHistory() {
    // These two may move the request on to newer verdicts, so they are read before all else.
    JudgedPairs pairs = judgedPairs();
    InheritedVerdict inherited = inherited();
    ObjectNode state = Json.MAPPER.valueToTree(state());
    if (pairs != null) {
      state.putPOJO("judged_pairs", pairs).putPOJO("parts", parts());
    }
    Optional.ofNullable(inherited).ifPresent(it -> state.putPOJO("inherited", it));
    return state.putPOJO("history", history());
  }

  /** Null for a pair. */
  public @Nullable JudgedPairs judgedPairs() {
    return JudgedPairs.of(review, records);
  }

  /** Null but for a pair that has its verdict from a cluster. */
  public @Nullable InheritedVerdict inherited() {
    return records.length == 2 ? InheritedVerdict.of(review, records) : null;
  }

  /** Those of the {@link #judgedParts} that have a record of the user's. */
  public List<Part> parts() {
    return judgedParts().stream()
        .flatMap(
            part ->
                Arrays.stream(part)
                    .filter(review::sees)
                    .limit(1)
                    .mapToObj(
                        first -> {
                          VerdictState state = VerdictState.of(review, part);
                          return new Part(
                              review.onceEach(part).length,
                              RecordRow.of(review, first),
                              state.verdict(),
                              state.pending(),
                              review.verdicts().history(part));
                        }))
        .toList();
  }

  public List<Verdicts.Change> history() {
    return review.verdicts().history(records);
  }

  /**
   * Gives a verdict, or withdraws it if the finding is null. The assignee stays.
   *
   * @param revision the one that the user saw, without a mask of {@link Renumbering}; or {@link
   *     Verdicts#ANY}
   */
  public VerdictState judge(Verdict.@Nullable Finding finding, String note, long revision)
      throws InterruptedException {
    requireWhollyVisible();
    Verdict verdict = finding == null ? null : signed(review, finding, note, null);
    long saved = review.verdicts().put(records, verdict, revision, review.user().name());
    VerdictState now = state();
    long masked = new Renumbering(review).masked(records, saved);
    // A colleague may have written again already.
    return now.revision() == masked
        ? now
        : new VerdictState(verdict, false, List.of(), masked, now.assignee(), null);
  }

  /**
   * Withdraws the verdicts from before the cluster grew. The smallest part goes first, so that no
   * overruled confirmation returns if this breaks off.
   */
  public VerdictState withdrawParts() throws InterruptedException {
    requireWhollyVisible();
    for (int[] part : judgedParts()) {
      var _ = review.verdicts().put(part, null, Verdicts.ANY, review.user().name());
    }
    return state();
  }

  /** The smaller clusters within this one that were judged before it grew. */
  public List<int[]> judgedParts() {
    return records.length == 2 ? List.of() : review.verdicts().reader().judgedParts(records);
  }

  /** Whether one cluster has two records and more, whether or not they are a pair. */
  public static boolean areInALargerCluster(Review review, PairName name) {
    Clusters clusters = review.clusters();
    return review
        .versions(name.officeA(), name.idA())
        .filter(a -> clusters.numberOf(a).stream().anyMatch(it -> clusters.size(it) > 2))
        .anyMatch(
            a ->
                review
                    .versions(name.officeB(), name.idB())
                    .anyMatch(b -> clusters.numberOf(b).equals(clusters.numberOf(a))));
  }

  /** The verdict stays as it is, with its author. */
  public VerdictState assign(@Nullable String assignee) throws InterruptedException {
    requireWhollyVisible();
    review.verdicts().assign(records, assignee, review.user().name());
    return state();
  }

  private void requireWhollyVisible() {
    if (!isWhollyVisible()) {
      throw review.beyondScope();
    }
  }

  /** A pair joins two offices, so with one foreign office each pair has a record of the user's. */
  boolean isWhollyVisible() {
    return Arrays.stream(records)
            .filter(it -> !review.sees(it))
            .mapToObj(review.records()::office)
            .distinct()
            .count()
        <= 1;
  }

  static Verdict signed(
      Review review, Verdict.@Nullable Finding finding, String note, @Nullable String assignee) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    return new Verdict(finding, note, review.user().name(), now, review.run(), assignee);
  }
}
