package nearjoin.results.query;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Kinds;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.SegmentRecords;
import nearjoin.results.segment.Segments;

/** Chooses clusters, a segment at a time. What takes a scan is remembered with the segment. */
public interface ClusterFilter {
  ClusterFilter ALL = (_, _, _) -> {};

  /** Clears, from a set of the segment's clusters, those that do not pass. */
  void narrow(Segments result, LiveSegment segment, BitSet clusters);

  static ClusterFilter ofRule(String rule) {
    return (_, segment, clusters) -> {
      if (!segment.rule().equals(rule)) {
        clusters.clear();
      }
    };
  }

  /** Those that have gained, lost or changed a record since the night before. */
  static ClusterFilter fresh() {
    return (_, segment, clusters) -> clusters.and(segment.marks().clusters());
  }

  /** Those with a pair that scores at least this. */
  static ClusterFilter scoring(int leastPercent) {
    return leastPercent == 0
        ? ALL
        : (_, segment, clusters) ->
            clusters.and(
                remembered(
                    segment,
                    List.of("percent", leastPercent),
                    () -> segment.clusters().reaching(leastPercent)));
  }

  /** Those with a pair that scores under this. */
  static ClusterFilter scoringBelow(int percent) {
    return percent > 100
        ? ALL
        : (_, segment, clusters) ->
            clusters.and(
                remembered(
                    segment, List.of("below", percent), () -> segment.clusters().under(percent)));
  }

  /** Those with a record that has both the office and the kind, as far as they are given. */
  static ClusterFilter withRecord(Optional<String> office, Optional<String> kind) {
    if (office.isEmpty() && kind.isEmpty()) {
      return ALL;
    }
    return (_, segment, clusters) -> {
      SegmentRecords records = segment.records();
      int from = office.map(records::start).orElse(0);
      int to = office.map(records::end).orElse(records.size());
      Supplier<BitSet> passing =
          () ->
              toSet(
                  (kind.isEmpty()
                          ? IntStream.range(0, to - from)
                          : ofKind(records, kind.get(), from, to))
                      .map(record -> segment.clusters().of(from + record)));

      // A set takes a bit for each cluster, which few records are not worth.
      boolean many = to - from > records.size() / 64;
      clusters.and(many ? remembered(segment, List.of(office, kind), passing) : passing.get());
    };
  }

  /** In any letter case, counted from {@code from}. */
  private static IntStream ofKind(SegmentRecords records, String kind, int from, int to) {
    List<String> kinds = records.kinds();
    Predicate<String> wanted = Kinds.spellingsOf(kind);
    return IntStream.range(0, kinds.size())
        .filter(number -> wanted.test(kinds.get(number)))
        .flatMap(number -> records.ofKind(number, from, to).stream());
  }

  private static BitSet remembered(LiveSegment segment, Object key, Supplier<BitSet> clusters) {
    return segment.segment().file().memo().get(key, BitSet.class, clusters);
  }

  private static BitSet toSet(IntStream numbers) {
    BitSet set = new BitSet();
    numbers.forEach(set::set);
    return set;
  }
}
