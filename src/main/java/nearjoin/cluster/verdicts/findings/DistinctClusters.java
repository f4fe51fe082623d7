package nearjoin.cluster.verdicts.findings;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.model.Judgement;
import nearjoin.cluster.verdicts.model.RunSubjects;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.cluster.verdicts.model.VerdictView;
import nearjoin.results.NumberColumn;

/**
 * The clusters that were marked distinct and have changed since, by their records. Such a verdict
 * overrules an earlier confirmation of some of those records, which is filed elsewhere. It never
 * changes.
 *
 * @param records hashes, ascending
 * @param anchors for each, that of its cluster
 */
public record DistinctClusters(long[] records, long[] anchors) {
  public static final DistinctClusters NONE = new DistinctClusters(new long[0], new long[0]);

  /** Takes all subject histories with some anchors, as they are now. */
  public DistinctClusters with(
      Stream<SubjectHistory> subjectHistories, LongPredicate isStale, RunSubjects run) {
    LongArrayList allRecords = new LongArrayList();
    LongArrayList allAnchors = new LongArrayList();
    for (int at = 0; at < records.length; at++) {
      if (!isStale.test(anchors[at])) {
        allRecords.add(records[at]);
        allAnchors.add(anchors[at]);
      }
    }
    int unchanged = allRecords.size();
    subjectHistories
        .parallel()
        .filter(it -> verdictsOf(it, run).findAny().isPresent())
        .forEachOrdered(
            subjectHistory -> {
              for (Subject.Name name : subjectHistory.names()) {
                allRecords.add(name.hash());
                allAnchors.add(subjectHistory.anchor());
              }
            });
    if (unchanged == records.length && unchanged == allRecords.size()) {
      return this;
    }
    int[] order =
        IndirectSort.mergesort(
            0, allRecords.size(), (a, b) -> Long.compare(allRecords.get(a), allRecords.get(b)));
    return new DistinctClusters(
        Arrays.stream(order).mapToLong(allRecords::get).toArray(),
        Arrays.stream(order).mapToLong(allAnchors::get).toArray());
  }

  LongStream anchorsOf(Subject.Name name) {
    long hash = name.hash();
    int from = NumberColumn.firstAtLeast(hash, records.length, at -> records[at]);
    return IntStream.range(from, records.length)
        .takeWhile(at -> records[at] == hash)
        .mapToLong(at -> anchors[at]);
  }

  /**
   * The members of those with an anchor that held after a confirmation had lapsed, or around it.
   */
  static List<Set<Subject.Name>> overruling(
      Judgement confirmation, long anchor, VerdictView view, RunSubjects run) {
    Predicate<Judgement> overrules =
        it ->
            (it.heldSince() >= confirmation.heldBefore() || enclosedToTheEnd(it, confirmation))
                && view.succession()
                    .scopeOf(it.event().rule(), it.run())
                    .includes(confirmation.event());
    return view.subjectHistoriesAt(anchor).stream()
        .filter(it -> verdictsOf(it, run).anyMatch(overrules))
        .map(it -> Set.copyOf(it.names()))
        .toList();
  }

  /** Whether the confirmed records were a part of the distinct ones when they last held. */
  private static boolean enclosedToTheEnd(Judgement distinct, Judgement confirmation) {
    int size = confirmation.event().size();
    return size > 2
        && distinct.event().size() > size
        && distinct.heldBefore() >= confirmation.heldBefore()
        && confirmation.lapseFacts().heldUnder().isEmpty();
  }

  private static Stream<Judgement> verdictsOf(SubjectHistory subjectHistory, RunSubjects run) {
    return subjectHistory.size() == 2
        ? Stream.empty()
        : subjectHistory.lastFindings(run.number()).stream()
            .filter(it -> it.finding() == Verdict.Finding.DISTINCT && it.hasLapsedBy(run.number()));
  }
}
