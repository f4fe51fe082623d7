package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.results.NumberColumn;
import nearjoin.results.query.Cluster;
import nearjoin.results.query.ClusterSet;
import nearjoin.server.review.Window.Page;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in a list.
 *
 * @param offices how many of its records each has
 * @param pending see {@link VerdictState}
 * @param conflict see {@link VerdictState}
 * @param allPairs set if it has no verdict of its own, but all its pairs have one
 * @param revision what a conditional write of its verdict must name
 * @param assignment see {@link VerdictState}
 * @param judgedPairs null in a cluster of two
 * @param members as many of its records as were asked for
 */
public record ClusterRow(
    int cluster,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String rule,
    int records,
    long pairs,
    boolean fresh,
    int lowestPercent,
    int highestPercent,
    SortedMap<String, Integer> offices,
    RecordRow first,
    @Nullable Verdict verdict,
    boolean pending,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Verdict> conflict,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String allPairs,
    long revision,
    @Nullable String assignee,
    @JsonInclude(JsonInclude.Include.NON_NULL) VerdictState.@Nullable Note assignment,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JudgedPairs judgedPairs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<EarlierVerdict, Long> judgedEarlier,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RecordRow> members) {

  static ClusterRow of(Review review, Cluster cluster, int mostMembers) {
    int[] all = cluster.records();
    SortedMap<String, Integer> offices = new TreeMap<>();
    int[] distinct = review.onceEach(all);
    Arrays.stream(distinct)
        .forEach(at -> offices.merge(review.records().office(at), 1, Integer::sum));
    List<RecordRow> members =
        Arrays.stream(distinct)
            .filter(review::sees)
            .limit(Math.max(1, mostMembers))
            .mapToObj(record -> RecordRow.of(review, record))
            .toList();
    JudgedPairs judgedPairs = JudgedPairs.of(review, all);
    Ruling shared = review.verdicts().sharedBy(all[0]);
    VerdictState state = VerdictState.of(review, all);
    return new ClusterRow(
        cluster.number(),
        review.records().rule(all[0]),
        distinct.length,
        cluster.pairs(),
        cluster.fresh(),
        cluster.lowestPercent(),
        cluster.highestPercent(),
        offices,
        members.getFirst(),
        state.verdict(),
        state.pending(),
        state.conflict(),
        shared == Ruling.NONE ? null : Export.labelOf(shared),
        state.revision(),
        state.assignee(),
        state.assignment(),
        judgedPairs,
        EarlierVerdict.countIn(review, distinct),
        mostMembers == 0 ? List.of() : members);
  }

  /**
   * A page of the selected clusters, counted from the first whose number is {@code from} or more.
   * Unlike an offset, a number keeps its meaning when a verdict takes clusters off the list.
   */
  public static Page<ClusterRow> page(
      Review review, Selection selection, long from, Window window, int mostMembers) {
    ClusterSet chosen = selection.clusters(review);
    long start = NumberColumn.firstAtLeast(from, chosen.count(), chosen::number) + window.offset();
    long end = start + window.limit();
    long before = Math.min(chosen.count() - 1, Math.max(0, start - window.limit()));
    return new Window(start, window.limit())
        .of(
            review,
            chosen.count(),
            at -> of(review, review.clusters().get(chosen.number(at)), mostMembers))
        .between(
            start > 0 && before >= 0 ? chosen.number((int) before) : null,
            end < chosen.count() ? chosen.number((int) end) : null);
  }
}
