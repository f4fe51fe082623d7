package nearjoin.verdicts.carrying;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;
import nearjoin.verdicts.model.Judgement;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.VerdictView;
import org.jspecify.annotations.Nullable;

/**
 * Finds the subject histories on which a new result may bear. It goes through the result's new
 * clusters, where each subject is at hand. A subject history that it does not meet there, and whose
 * cluster has gone, has no subject any more. So it never searches all segments for a record.
 */
final class UncarriedVerdicts {
  private final VerdictView view;
  private final RunSubjects run;

  /** By serial number, the events of the subject histories whose subjects the new clusters have. */
  private final boolean[] met;

  private UncarriedVerdicts(VerdictView view, RunSubjects run) {
    this.view = view;
    this.run = run;
    met = new boolean[Math.toIntExact(view.serial() + 1)];
  }

  /**
   * Their anchors.
   *
   * @param before a complete run that has been looked at, if there is one
   */
  static long[] anchors(VerdictView view, RunSubjects run, @Nullable RunSubjects before) {
    UncarriedVerdicts search = new UncarriedVerdicts(view, run);
    boolean comparable = before != null && run.hasTheTermsOf(before);
    Segments earlier = (before != null && comparable ? before.result() : Result.EMPTY).segments();
    long[] present = search.inNewClusters(earlier);
    Stream<SubjectHistory> gone =
        run.isComplete() ? search.withoutSubject(earlier) : Stream.empty();
    Predicate<Judgement> held = it -> it.verdict() != null && it.lapse().isEmpty();
    return LongStream.concat(
            Arrays.stream(present),
            gone.filter(it -> it.standing().stream().anyMatch(held))
                .mapToLong(SubjectHistory::anchor))
        .toArray();
  }

  private long[] inNewClusters(Segments before) {
    Segments now = run.result().segments();
    List<BitSet> arrived = now.clustersNotIn(before);
    return now.all().parallelStream()
        .flatMapToLong(
            segment ->
                view.within(segment, arrived.get(segment.place()))
                    .filter(
                        subjectHistory ->
                            run.find(segment, subjectHistory)
                                .filter(it -> !isSettled(subjectHistory, it))
                                .isPresent())
                    .mapToLong(SubjectHistory::anchor))
        .toArray();
  }

  private boolean isSettled(SubjectHistory subjectHistory, Occurrence occurrence) {
    subjectHistory.events().forEach(it -> met[(int) it.serial()] = true);
    return subjectHistory.standing().stream()
        .allMatch(
            it ->
                it.lapse().isEmpty()
                    && it.isAnnouncedOn(occurrence)
                    && it.fit(occurrence) == Judgement.Fit.HOLDS);
  }

  private Stream<SubjectHistory> withoutSubject(Segments before) {
    Segments now = run.result().segments();
    List<BitSet> gone = before.clustersNotIn(now);
    Stream<SubjectHistory> subjectHistories =
        Collections.disjoint(identities(before), identities(now))
            ? view.withEvents(serial -> !met[(int) serial]).parallel()
            : before.all().parallelStream().flatMap(it -> view.within(it, gone.get(it.place())));
    return subjectHistories.filter(
        it -> !met[(int) it.events().findFirst().orElseThrow().serial()]);
  }

  private static List<List<String>> identities(Segments segments) {
    return segments.all().stream().map(LiveSegment::identity).toList();
  }
}
