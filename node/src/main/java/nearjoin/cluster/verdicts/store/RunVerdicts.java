package nearjoin.cluster.verdicts.store;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.SubjectHistory;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/**
 * The {@link SegmentVerdicts} of one result, as of one event. It never changes.
 *
 * @param context that of its {@link VerdictReader}
 * @param segments the {@link LiveSegment#identity} of each, in the result's order
 */
public record RunVerdicts(
    long serial, long context, List<List<String>> segments, List<SegmentVerdicts> bySegment)
    implements LatestState.State {
  static final RunVerdicts UNKNOWN = new RunVerdicts(0, 0, List.of(), List.of());

  static RunVerdicts read(long serial, ByteReader in) {
    return new RunVerdicts(
        serial,
        in.fixed(Long.BYTES),
        in.list(() -> in.list(in::text)),
        in.list(() -> SegmentVerdicts.read(in)));
  }

  void write(ByteWriter out) {
    out.fixed(context, Long.BYTES);
    out.list(segments, identity -> out.list(identity, out::text));
    out.list(bySegment, it -> it.write(out));
  }

  public SegmentVerdicts of(LiveSegment segment) {
    return bySegment.get(segment.place());
  }

  /** How many of an office's records are in a state, other than cleared. */
  public int count(Result result, String office, SegmentVerdicts.State state) {
    return result.segments().all().stream().mapToInt(it -> of(it).count(it, office, state)).sum();
  }

  /** The clusters that have such a verdict on the whole. */
  public ClusterFilter having(Predicate<Mark> wanted) {
    return (_, segment, clusters) -> clusters.and(of(segment).having(wanted));
  }

  /** The clusters that are known to have no finding on the whole. */
  public ClusterFilter unreviewed() {
    return (_, segment, clusters) ->
        clusters.andNot(of(segment).having(it -> it.finding() != null || it.isPending()));
  }

  /** The clusters of more than two records in which a pair has a verdict, or a pending one. */
  public ClusterFilter withJudgedPairs() {
    return (_, segment, clusters) -> clusters.and(of(segment).withJudgedPairs(segment));
  }

  /** The clusters that have grown around a judged one. */
  public ClusterFilter withParts() {
    return (_, segment, clusters) -> {
      BitSet grown = new BitSet();
      of(segment).withParts().forEach(grown::set);
      clusters.and(grown);
    };
  }

  /**
   * The state for a reader, whose run may be another.
   *
   * @param changed the subject histories that differ between this state's view and the reader's
   */
  RunVerdicts movedTo(VerdictReader reader, List<SubjectHistory> changed) {
    long now = reader.context();
    List<LiveSegment> all = reader.run().result().segments().all();
    List<SubjectHistory> due =
        changed.stream().filter(it -> it.mayHoldOtherwiseAfter(serial)).toList();
    List<Subject.Name> distinct =
        due.stream()
            .filter(SubjectHistory::wasADistinctCluster)
            .flatMap(it -> it.names().stream())
            .toList();
    return new RunVerdicts(
        reader.view().serial(),
        now,
        all.stream().map(LiveSegment::identity).toList(),
        all.parallelStream()
            .map(
                it -> {
                  int earlier = now == context ? segments.indexOf(it.identity()) : -1;
                  return earlier < 0
                      ? SegmentVerdicts.UNKNOWN.movedTo(reader, it, List.of())
                      : bySegment
                          .get(earlier)
                          .movedTo(
                              reader,
                              it,
                              reader
                                  .in(
                                      it,
                                      onceEach(
                                          Stream.concat(
                                              due.stream(), reader.overlapping(it, distinct))))
                                  .toList());
                })
            .toList());
  }

  private static Stream<SubjectHistory> onceEach(Stream<SubjectHistory> subjectHistories) {
    Map<Long, SubjectHistory> all = new LinkedHashMap<>();
    subjectHistories.forEachOrdered(it -> all.put(it.records(), it));
    return all.values().stream();
  }
}
