package nearjoin.results.update;

import static nearjoin.results.RecordTable.ABSENT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import nearjoin.results.TokenDigest;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Marks;
import nearjoin.results.segment.RecordFinder;
import nearjoin.results.segment.Segments;

/**
 * Finds what a result must mark as new. A record is new unless the night before has its office and
 * id, with the same write or the same tokens. A cluster is new unless none of its records is, and
 * they made up one cluster then.
 *
 * <p>Clusters that both results have in the same segment are not looked at.
 */
final class NightComparison {
  private final Result result;
  private final NightBefore night;
  private final ResultRecords before;
  private final RecordFinder finder;

  private NightComparison(Result result, NightBefore night, List<BitSet> theirs) {
    this.result = result;
    this.night = night;
    before = night.result().records();
    finder =
        new RecordFinder(
            night.result().segments().all().stream()
                .filter(it -> !theirs.get(it.place()).isEmpty())
                .toList());
  }

  /** For each of the result's segments. */
  static List<Marks> marksOf(Result result, NightBefore night) {
    Segments now = result.segments();
    Segments then = night.result().segments();
    // After a loss, equal files may stand for other writes.
    boolean lost = !night.lastSurviving().isEmpty();
    List<BitSet> own = now.clustersNotIn(lost ? Result.EMPTY.segments() : then);
    List<BitSet> theirs = then.clustersNotIn(lost ? Result.EMPTY.segments() : now);
    NightComparison comparison = new NightComparison(result, night, theirs);
    return now.all().stream().map(it -> comparison.marksOf(it, own.get(it.place()))).toList();
  }

  private Marks marksOf(LiveSegment segment, BitSet clusters) {
    Marks marks = Marks.none();
    if (finder.segments().isEmpty()
        && segment.liveRecords() == segment.records().size()
        && clusters.equals(segment.live().toBitSet())) {
      marks.records().set(0, segment.records().size());
      marks.clusters().or(clusters);
    } else if (!clusters.isEmpty()) {
      int[] unchanged = unchanged(segment, clusters);
      int[] changed =
          Arrays.stream(clusters.stream().toArray())
              .parallel()
              .filter(it -> !wereOneCluster(segment.clusters().members(it), unchanged))
              .toArray();
      for (int cluster : changed) {
        marks.clusters().set(cluster);
        for (int member : segment.clusters().members(cluster)) {
          marks.records().set(member, unchanged[member] == ABSENT);
        }
      }
    }
    return marks;
  }

  /** For each record of those clusters, its number in the night before, or ABSENT if it is new. */
  private int[] unchanged(LiveSegment segment, BitSet clusters) {
    int[] numbers = finder.withIdsOf(segment, clusters);
    if (!night.lastSurviving().isEmpty()) {
      Arrays.parallelSetAll(numbers, at -> unlessLost(numbers[at]));
    }
    int[] rewritten =
        IntStream.range(0, numbers.length)
            .parallel()
            .filter(at -> numbers[at] != ABSENT)
            .filter(at -> before.sequence(numbers[at]) != segment.records().sequences().get(at))
            .toArray();
    int[] then = digestsThen(Arrays.stream(rewritten).map(at -> numbers[at]).toArray());
    IntStream.range(0, rewritten.length)
        .parallel()
        .filter(
            at ->
                then[at] == TokenDigest.UNKNOWN
                    || then[at] != result.records().digest(segment.firstRecord() + rewritten[at]))
        .forEach(at -> numbers[rewritten[at]] = ABSENT);
    return numbers;
  }

  /** A record that an accepted loss took is new if it is written again, whatever its tokens. */
  private int unlessLost(int old) {
    return old == ABSENT || night.wasLost(before.office(old), before.sequence(old)) ? ABSENT : old;
  }

  /** Takes records of the night before. */
  private int[] digestsThen(int[] records) {
    int[] digests = new int[records.length];
    Arrays.parallelSetAll(
        digests,
        at ->
            night.digestsCompare().test(before.office(records[at]))
                ? before.digest(records[at])
                : TokenDigest.UNKNOWN);
    int[] lacking =
        IntStream.range(0, records.length)
            .filter(at -> digests[at] == TokenDigest.UNKNOWN)
            .toArray();
    Map<String, List<String>> ids = new HashMap<>();
    for (int at : lacking) {
      ids.computeIfAbsent(before.office(records[at]), _ -> new ArrayList<>())
          .add(before.id(records[at]));
    }
    Map<String, Map<String, Integer>> told =
        ids.isEmpty() ? Map.of() : night.offices().digestsOf(ids);
    for (int at : lacking) {
      digests[at] =
          told.getOrDefault(before.office(records[at]), Map.of())
              .getOrDefault(before.id(records[at]), TokenDigest.UNKNOWN);
    }
    return digests;
  }

  private boolean wereOneCluster(int[] members, int[] unchanged) {
    int first = unchanged[members[0]];
    if (first == ABSENT) {
      return false;
    }
    LiveSegment home = night.result().segments().ofRecord(first);
    int cluster = home.clusters().of(first - home.firstRecord());
    return home.clusters().size(cluster) == members.length
        && Arrays.stream(members)
            .map(it -> unchanged[it])
            .allMatch(it -> home.has(it) && home.clusters().of(it - home.firstRecord()) == cluster);
  }
}
