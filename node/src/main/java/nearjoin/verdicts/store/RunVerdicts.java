package nearjoin.verdicts.store;

import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.SubjectHistory;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.VerdictReader.Applied;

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

  /**
   * The clusters that have such a verdict on the whole, their own or {@link
   * SegmentVerdicts#shared}.
   */
  public ClusterFilter having(Predicate<Mark> wanted) {
    return (_, segment, clusters) -> clusters.and(of(segment).showing(wanted));
  }

  /** The clusters that are known to have no finding on the whole. */
  public ClusterFilter unreviewed() {
    return (_, segment, clusters) ->
        clusters.andNot(of(segment).showing(it -> it.finding() != null || it.isPending()));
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
    Segments all = reader.run().result().segments();
    Function<Applied, Integer> placeOf = it -> all.ofRecord(it.records()[0]).place();
    Map<Integer, List<Applied>> due =
        reader
            .in(
                now == context
                    ? withTheOverruled(reader, changed).parallelStream()
                    : Stream.empty())
            .flatMap(Applied::inAllClusters)
            .collect(Collectors.groupingBy(placeOf));
    List<SegmentUpdate> updates =
        all.all().parallelStream()
            .map(
                it -> {
                  int earlier = now == context ? segments.indexOf(it.identity()) : -1;
                  return new SegmentUpdate(
                      earlier < 0 ? SegmentVerdicts.UNKNOWN : bySegment.get(earlier),
                      it,
                      due.getOrDefault(it.place(), List.of()));
                })
            .toList();
    all.all().parallelStream()
        .flatMap(it -> reader.within(it, updates.get(it.place()).arrived()))
        .flatMap(Applied::inAllClusters)
        .forEach(it -> updates.get(placeOf.apply(it)).add(it));
    return new RunVerdicts(
        reader.view().serial(),
        now,
        all.all().stream().map(LiveSegment::identity).toList(),
        updates.parallelStream().map(it -> it.finish(reader)).toList());
  }

  /** Those that may stand otherwise, with the confirmations that they may overrule, each once. */
  private Collection<SubjectHistory> withTheOverruled(
      VerdictReader reader, List<SubjectHistory> changed) {
    Map<Long, SubjectHistory> all = new LinkedHashMap<>();
    changed.stream()
        .filter(it -> it.mayHoldOtherwiseAfter(serial))
        .forEach(it -> all.put(it.records(), it));
    List<Subject.Name> distinct =
        all.values().stream()
            .filter(it -> it.hasHad(Verdict.Finding.DISTINCT))
            .flatMap(it -> it.names().stream())
            .toList();
    reader.run().result().segments().all().stream()
        .flatMap(it -> reader.overlapping(it, distinct))
        .forEach(it -> all.put(it.records(), it));
    return all.values();
  }
}
