package nearjoin.cluster.verdicts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.segment.LiveSegment;

/**
 * The {@link SegmentVerdicts} of one result, as of one event. It never changes.
 *
 * @param incarnations the offices' that are not 0, since whether a verdict holds depends on them
 * @param bySegment by {@link LiveSegment#identity}
 */
public record RunVerdicts(
    long serial, Map<String, Integer> incarnations, Map<List<String>, SegmentVerdicts> bySegment) {
  static final RunVerdicts UNKNOWN = new RunVerdicts(0, Map.of(), Map.of());

  public SegmentVerdicts of(LiveSegment segment) {
    return Objects.requireNonNull(bySegment.get(segment.identity()));
  }

  /** The clusters that have such a verdict on the whole. */
  public ClusterFilter having(Predicate<Mark> wanted) {
    return (_, segment, clusters) -> clusters.and(of(segment).having(wanted));
  }

  /** The clusters with no finding on the whole. */
  public ClusterFilter unreviewed() {
    return (_, segment, clusters) ->
        clusters.andNot(of(segment).having(it -> it.finding() != null));
  }

  /**
   * The state for a reader, whose run may be another.
   *
   * @param changed the histories that differ between this state's view and the reader's
   */
  RunVerdicts movedTo(VerdictReader reader, List<VerdictHistory> changed) {
    Map<String, Integer> now = new HashMap<>();
    reader
        .run()
        .report()
        .cutoffs()
        .forEach((office, cutoff) -> now.put(office, cutoff.incarnation()));
    now.values().removeIf(incarnation -> incarnation == 0);
    Map<List<String>, SegmentVerdicts> known = now.equals(incarnations) ? bySegment : Map.of();
    return new RunVerdicts(
        reader.view().serial(),
        now,
        reader.run().result().segments().all().parallelStream()
            .collect(
                Collectors.toMap(
                    LiveSegment::identity,
                    it -> {
                      SegmentVerdicts earlier = known.get(it.identity());
                      return earlier == null
                          ? SegmentVerdicts.unknown(it).movedTo(reader, it, List.of())
                          : earlier.movedTo(reader, it, changed);
                    })));
  }
}
