package nearjoin.cluster.verdicts;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;
import nearjoin.results.segment.Segments;

/**
 * Finds the verdicts that do not hold in the latest run as they stand. It goes through the run's
 * new clusters, where each subject is at hand. A verdict that it does not meet there, and whose
 * cluster has gone, has no subject any more. So it never searches all segments for a record.
 */
final class UncarriedVerdicts {
  private final VerdictView view;
  private final RunSubjects latest;

  /** By serial number, the events of the histories that the new clusters have. */
  private final boolean[] met;

  private UncarriedVerdicts(VerdictView view, RunSubjects latest) {
    this.view = view;
    this.latest = latest;
    met = new boolean[Math.toIntExact(view.serial() + 1)];
  }

  /**
   * Their anchors, each once.
   *
   * @param before the result in which all verdicts held or had lapsed, or an empty one
   */
  static long[] anchors(VerdictView view, RunSubjects latest, Result before) {
    UncarriedVerdicts search = new UncarriedVerdicts(view, latest);
    long[] present = search.inNewClusters(before.segments());
    long[] gone = search.withoutSubject(before.segments());
    return VerdictView.distinct(LongStream.concat(Arrays.stream(present), Arrays.stream(gone)));
  }

  private long[] inNewClusters(Segments before) {
    Segments now = latest.result().segments();
    List<BitSet> arrived = now.clustersNotIn(before);
    return now.all().parallelStream()
        .flatMapToLong(
            segment -> {
              RecordFinder finder = new RecordFinder(List.of(segment));
              return view.within(segment, arrived.get(segment.place()))
                  .filter(
                      history -> !meet(history).uncarried(latest.find(history, finder)).isEmpty())
                  .mapToLong(history -> history.key().anchor());
            })
        .toArray();
  }

  private long[] withoutSubject(Segments before) {
    Segments now = latest.result().segments();
    List<BitSet> gone = before.clustersNotIn(now);
    boolean sharesNothing = Collections.disjoint(identities(before), identities(now));
    Stream<VerdictHistory> histories =
        sharesNothing
            ? view.withEvents(serial -> !met[(int) serial]).parallel()
            : before.all().parallelStream().flatMap(it -> view.within(it, gone.get(it.place())));
    return histories
        .filter(history -> !met[(int) history.events().getFirst().serial()])
        .filter(history -> !history.uncarried(Optional.empty()).isEmpty())
        .mapToLong(history -> history.key().anchor())
        .toArray();
  }

  private static List<List<String>> identities(Segments segments) {
    return segments.all().stream().map(LiveSegment::identity).toList();
  }

  private VerdictHistory meet(VerdictHistory history) {
    history.events().forEach(event -> met[(int) event.serial()] = true);
    return history;
  }
}
