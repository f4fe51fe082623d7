package nearjoin.cluster.verdicts;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.NumberColumn;
import nearjoin.results.RecordTable;
import nearjoin.results.query.OfficeCounts;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RankedBits;

/**
 * What the verdicts say of one segment's live clusters, in the segment's own numbers. Finding that
 * out reads all the segment's ids, so each state is derived from an earlier one. It never changes.
 */
public final class SegmentVerdicts {
  /** The state before any cluster has been looked at. */
  static final SegmentVerdicts UNKNOWN = uncounted(new BitSet(), new MarkedClusters(), new long[0]);

  private final RankedBits live;
  private final MarkedClusters marks;

  /**
   * The pairs in larger clusters that are confirmed by themselves, ascending and in both
   * directions. Each is a record in the high half, and its partner in the low.
   */
  private final long[] confirmedPairs;

  private final OfficeCounts open;
  private final OfficeCounts confirmedClusters;
  private final int[] confirmed;

  private SegmentVerdicts(
      RankedBits live,
      MarkedClusters marks,
      long[] confirmedPairs,
      OfficeCounts open,
      OfficeCounts confirmedClusters,
      int[] confirmed) {
    this.live = live;
    this.marks = marks;
    this.confirmedPairs = confirmedPairs;
    this.open = open;
    this.confirmedClusters = confirmedClusters;
    this.confirmed = confirmed;
  }

  /** Its counts are made when it is first moved to a reader's run. */
  static SegmentVerdicts read(ByteReader in) {
    return uncounted(BitSet.valueOf(in.bytes()), MarkedClusters.read(in), in.ascending());
  }

  void write(ByteWriter out) {
    marks.write(out.bytes(live.toBitSet().toByteArray()));
    out.ascending(confirmedPairs);
  }

  /**
   * The state for a reader's run and view.
   *
   * @param changed the segment's subjects whose verdicts may differ between this state's view and
   *     the reader's
   */
  SegmentVerdicts movedTo(VerdictReader reader, LiveSegment segment, List<Subject> changed) {
    BitSet stale = new BitSet();
    List<VerdictReader.Applied> applied = new ArrayList<>();
    LongHashSet stalePairs = new LongHashSet();
    for (Subject subject : changed) {
      if (live.contains(clusterOf(segment, subject.records()))) {
        if (isWholeCluster(segment, subject.records())) {
          stale.set(clusterOf(segment, subject.records()));
        } else {
          stalePairs.addAll(bothWays(segment, subject.records()));
        }
        Verdict verdict = reader.view().history(subject.key()).on(subject);
        if (verdict != null) {
          applied.add(new VerdictReader.Applied(subject.records(), verdict));
        }
      }
    }
    // Only the same result has the very same set.
    if (stale.isEmpty() && stalePairs.isEmpty() && live.equals(segment.live())) {
      return this;
    }
    BitSet arrived = segment.live().toBitSet();
    arrived.andNot(live.toBitSet());
    BitSet gone = live.toBitSet();
    gone.andNot(segment.live().toBitSet());
    stale.or(gone);
    return rebuilt(
        segment,
        marks.without(stale),
        Arrays.stream(confirmedPairs)
            .filter(pair -> !stalePairs.contains(pair) && segment.isLive(recordOf(pair))),
        Stream.concat(applied.stream(), reader.within(segment, arrived)));
  }

  /** How many of an office's records are in clusters that are neither confirmed nor cleared. */
  public int open(LiveSegment segment, String office) {
    return countOf(segment, office, open.byOffice());
  }

  /** How many of an office's records are in a confirmed cluster or pair. */
  public int confirmed(LiveSegment segment, String office) {
    return countOf(segment, office, confirmed);
  }

  /** The result's numbers for the records that {@link #confirmed} counts, ascending. */
  public int[] confirmedRecords(LiveSegment segment, String office) {
    int from = segment.records().start(office);
    int to = segment.records().end(office);

    BitSet inPairs = new BitSet();
    for (int at = firstPairFrom(from), end = firstPairFrom(to); at < end; at++) {
      inPairs.set(recordOf(confirmedPairs[at]) - from);
    }
    return IntStream.range(from, to)
        .filter(
            it ->
                inPairs.get(it - from)
                    || confirmedClusters.clusters().get(segment.clusters().of(it)))
        .map(it -> segment.firstRecord() + it)
        .toArray();
  }

  /** A partner with which a record of a larger cluster is confirmed, in the result's numbers. */
  public OptionalInt confirmedPartner(LiveSegment segment, int record) {
    int at = firstPairFrom(record - segment.firstRecord());
    return at < firstPairFrom(record - segment.firstRecord() + 1)
        ? OptionalInt.of(segment.firstRecord() + (int) confirmedPairs[at])
        : OptionalInt.empty();
  }

  BitSet having(Predicate<Mark> wanted) {
    return marks.having(wanted);
  }

  private static SegmentVerdicts uncounted(BitSet live, MarkedClusters marks, long[] pairs) {
    return new SegmentVerdicts(
        new RankedBits(live), marks, pairs, OfficeCounts.NONE, OfficeCounts.NONE, new int[0]);
  }

  private SegmentVerdicts rebuilt(
      LiveSegment segment,
      MarkedClusters newMarks,
      LongStream keptPairs,
      Stream<VerdictReader.Applied> verdicts) {
    LongArrayList pairs = LongArrayList.from(keptPairs.toArray());
    verdicts.forEach(
        it -> {
          if (isWholeCluster(segment, it.records())) {
            newMarks.add(clusterOf(segment, it.records()), it.verdict());
          } else if (it.verdict().finding() == Verdict.Finding.DUPLICATE) {
            pairs.add(bothWays(segment, it.records()));
          }
        });
    long[] sorted = pairs.toArray();
    Arrays.sort(sorted);
    OfficeCounts whole =
        confirmedClusters.movedTo(
            segment, newMarks.having(it -> it.finding() == Verdict.Finding.DUPLICATE));
    int[] counts = whole.byOffice().clone();
    for (int at = 0; at < sorted.length; at++) {
      int record = recordOf(sorted[at]);
      if ((at == 0 || record != recordOf(sorted[at - 1]))
          && !whole.clusters().get(segment.clusters().of(record))) {
        counts[segment.records().officeNumber(record)]++;
      }
    }
    OfficeCounts undecided = open.movedTo(segment, undecided(segment, newMarks));
    return new SegmentVerdicts(segment.live(), newMarks, sorted, undecided, whole, counts);
  }

  private static BitSet undecided(LiveSegment segment, MarkedClusters marks) {
    BitSet clusters = segment.live().toBitSet();
    clusters.andNot(
        marks.having(
            it ->
                it.finding() == Verdict.Finding.DUPLICATE
                    || it.finding() == Verdict.Finding.DISTINCT));
    segment.clusters().ranges().stream()
        .filter(range -> range.size() < 2)
        .forEach(range -> clusters.clear(range.from(), range.to()));
    return clusters;
  }

  private static int countOf(LiveSegment segment, String office, int[] byOffice) {
    int number = segment.records().numberOf(office);
    return number == RecordTable.ABSENT ? 0 : byOffice[number];
  }

  private int firstPairFrom(int record) {
    return NumberColumn.firstAtLeast(
        record, confirmedPairs.length, at -> recordOf(confirmedPairs[at]));
  }

  private static int recordOf(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  private static long[] bothWays(LiveSegment segment, int[] pair) {
    long a = (long) pair[0] - segment.firstRecord();
    long b = (long) pair[1] - segment.firstRecord();
    return new long[] {a << Integer.SIZE | b, b << Integer.SIZE | a};
  }

  private static int clusterOf(LiveSegment segment, int[] subject) {
    return segment.clusters().of(subject[0] - segment.firstRecord());
  }

  private static boolean isWholeCluster(LiveSegment segment, int[] subject) {
    return segment.clusters().size(clusterOf(segment, subject)) == subject.length;
  }
}
