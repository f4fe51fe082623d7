package nearjoin.cluster.verdicts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;

/**
 * The {@link SegmentVerdicts} of one result, as of one event. It never changes.
 *
 * @param incarnations the offices' that are not 0, since whether a verdict holds depends on them
 * @param segments the {@link LiveSegment#identity} of each, in the result's order
 */
public record RunVerdicts(
    long serial,
    Map<String, Integer> incarnations,
    List<List<String>> segments,
    List<SegmentVerdicts> bySegment)
    implements LatestState.State {
  static final RunVerdicts UNKNOWN = new RunVerdicts(0, Map.of(), List.of(), List.of());

  static RunVerdicts read(long serial, ByteReader in) {
    Map<String, Integer> incarnations = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      incarnations.put(in.text(), in.smallNumber());
    }
    return new RunVerdicts(
        serial,
        incarnations,
        in.list(() -> in.list(in::text)),
        in.list(() -> SegmentVerdicts.read(in)));
  }

  void write(ByteWriter out) {
    out.list(incarnations.entrySet(), it -> out.text(it.getKey()).number(it.getValue()));
    out.list(segments, identity -> out.list(identity, out::text));
    out.list(bySegment, it -> it.write(out));
  }

  public SegmentVerdicts of(LiveSegment segment) {
    return bySegment.get(segment.place());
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
    Segments result = reader.run().result().segments();
    Map<Integer, List<Subject>> changedBySegment =
        reader
            .run()
            .findAll(changed.stream().filter(it -> it.mayHoldOtherwiseAfter(serial)).toList())
            .stream()
            .collect(Collectors.groupingBy(it -> result.ofRecord(it.records()[0]).place()));

    return new RunVerdicts(
        reader.view().serial(),
        now,
        result.all().stream().map(LiveSegment::identity).toList(),
        result.all().parallelStream()
            .map(
                it -> {
                  int earlier = now.equals(incarnations) ? segments.indexOf(it.identity()) : -1;
                  return (earlier < 0 ? SegmentVerdicts.UNKNOWN : bySegment.get(earlier))
                      .movedTo(reader, it, changedBySegment.getOrDefault(it.place(), List.of()));
                })
            .toList());
  }
}
