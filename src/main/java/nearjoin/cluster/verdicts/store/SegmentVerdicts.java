package nearjoin.cluster.verdicts.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.model.Standing;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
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
  static final SegmentVerdicts UNKNOWN =
      uncounted(new BitSet(), new MarkedClusters(), PairSet.EMPTY, PairSet.EMPTY);

  private final RankedBits live;
  private final MarkedClusters marks;

  /** The pairs in larger clusters that are confirmed by themselves. */
  private final PairSet confirmedPairs;

  /** Those that give no finding, whatever their clusters' verdicts. */
  private final PairSet exceptedPairs;

  /** The clusters by what their own verdicts make of their records. */
  private final Map<State, OfficeCounts> clusters;

  /** The same counts by office, corrected for the verdicts on pairs. */
  private final Map<State, int[]> records = new EnumMap<>(State.class);

  /** What the verdicts make of a record. */
  public enum State {
    /** It waits for an auditor. */
    OPEN,
    /** It has a finding. */
    CONFIRMED,
    /** Its cluster's verdict is not known yet. */
    PENDING,
    CLEARED
  }

  private SegmentVerdicts(
      RankedBits live,
      MarkedClusters marks,
      PairSet confirmedPairs,
      PairSet exceptedPairs,
      Map<State, OfficeCounts> clusters) {
    this.live = live;
    this.marks = marks;
    this.confirmedPairs = confirmedPairs;
    this.exceptedPairs = exceptedPairs;
    this.clusters = clusters;
  }

  /** Its counts are made when it is first moved to a reader's run. */
  static SegmentVerdicts read(ByteReader in) {
    return uncounted(
        BitSet.valueOf(in.bytes()),
        MarkedClusters.read(in),
        new PairSet(in.ascending()),
        new PairSet(in.ascending()));
  }

  void write(ByteWriter out) {
    marks.write(out.bytes(live.toBitSet().toByteArray()));
    out.ascending(confirmedPairs.sorted()).ascending(exceptedPairs.sorted());
  }

  /**
   * The state for a reader's run and view.
   *
   * @param changed the segment's subjects that may stand otherwise in the reader's view than in
   *     this state's
   */
  SegmentVerdicts movedTo(
      VerdictReader reader, LiveSegment segment, List<VerdictReader.Applied> changed) {
    List<VerdictReader.Applied> known =
        changed.stream().filter(it -> live.contains(clusterOf(segment, it.records()))).toList();
    // Only the same result has the very same set.
    if (known.isEmpty() && live.equals(segment.live())) {
      return this;
    }
    BitSet stale = live.toBitSet();
    stale.andNot(segment.live().toBitSet());
    LongHashSet stalePairs = new LongHashSet();
    for (VerdictReader.Applied subject : known) {
      if (isWholeCluster(segment, subject.records())) {
        stale.set(clusterOf(segment, subject.records()));
      } else {
        stalePairs.addAll(bothWays(segment, subject.records()));
      }
    }
    BitSet arrived = segment.live().toBitSet();
    arrived.andNot(live.toBitSet());
    return rebuilt(
        segment,
        marks.without(stale),
        pair -> !stalePairs.contains(pair) && segment.isLive(PairSet.recordOf(pair)),
        Stream.concat(
            known.stream().filter(it -> !it.standing().equals(Standing.NONE)),
            reader.within(segment, arrived)));
  }

  /** How many of an office's records are in a state, other than cleared. */
  public int count(LiveSegment segment, String office, State state) {
    int number = segment.records().numberOf(office);
    return number == RecordTable.ABSENT ? 0 : Objects.requireNonNull(records.get(state))[number];
  }

  /** The result's numbers for an office's confirmed records, ascending. */
  public int[] confirmedRecords(LiveSegment segment, String office) {
    return IntStream.range(segment.records().start(office), segment.records().end(office))
        .map(it -> segment.firstRecord() + it)
        .filter(it -> stateOf(segment, it) == State.CONFIRMED)
        .toArray();
  }

  /** A partner with which a record of a larger cluster is confirmed, in the result's numbers. */
  public OptionalInt confirmedPartner(LiveSegment segment, int record) {
    return confirmedPairs.firstPartner(record - segment.firstRecord()).stream()
        .map(it -> segment.firstRecord() + it)
        .findFirst();
  }

  /** Whether a pair of a larger cluster gives no finding. It takes the result's numbers. */
  public boolean isExcepted(LiveSegment segment, int a, int b) {
    return exceptedPairs.has(a - segment.firstRecord(), b - segment.firstRecord());
  }

  /**
   * The partners with which a record of a larger cluster has a verdict on the pair itself, or a
   * pending one. It takes and gives the result's numbers.
   */
  public IntStream judgedPartners(LiveSegment segment, int record) {
    return Stream.of(confirmedPairs, exceptedPairs)
        .flatMapToInt(it -> it.partnersOf(record - segment.firstRecord()))
        .map(it -> segment.firstRecord() + it);
  }

  /** The larger clusters that have such a pair. */
  BitSet withJudgedPairs(LiveSegment segment) {
    BitSet found = new BitSet();
    IntStream.concat(confirmedPairs.records(), exceptedPairs.records())
        .forEach(record -> found.set(segment.clusters().of(record)));
    return found;
  }

  /** Takes the result's number for the record. */
  State stateOf(LiveSegment segment, int number) {
    int record = number - segment.firstRecord();
    if (confirmedPairs.countOf(record) > 0) {
      return State.CONFIRMED;
    }
    State ofCluster = stateOfCluster(segment.clusters().of(record));
    return ofCluster == State.CONFIRMED
            && exceptedPairs.countOf(record) == segment.segment().partnerCount(record)
        ? State.CLEARED
        : ofCluster;
  }

  BitSet having(Predicate<Mark> wanted) {
    return marks.having(wanted);
  }

  private static SegmentVerdicts uncounted(
      BitSet live, MarkedClusters marks, PairSet confirmed, PairSet excepted) {
    return new SegmentVerdicts(new RankedBits(live), marks, confirmed, excepted, Map.of());
  }

  private SegmentVerdicts rebuilt(
      LiveSegment segment,
      MarkedClusters newMarks,
      LongPredicate pairStays,
      Stream<VerdictReader.Applied> verdicts) {
    LongArrayList confirmed = new LongArrayList();
    LongArrayList excepted = new LongArrayList();
    verdicts.forEach(
        it -> {
          if (isWholeCluster(segment, it.records())) {
            newMarks.add(clusterOf(segment, it.records()), it.standing());
          } else if (it.standing().finding() == Verdict.Finding.DUPLICATE) {
            confirmed.add(bothWays(segment, it.records()));
          } else if (it.standing().isAgainstADuplicate()) {
            excepted.add(bothWays(segment, it.records()));
          }
        });
    Map<State, OfficeCounts> counts = new EnumMap<>(State.class);
    Map.of(
            State.OPEN, undecided(segment, newMarks),
            State.CONFIRMED, newMarks.having(it -> it.finding() == Verdict.Finding.DUPLICATE),
            State.PENDING, newMarks.having(Mark::isPending))
        .forEach(
            (state, chosen) ->
                counts.put(
                    state,
                    clusters.getOrDefault(state, OfficeCounts.NONE).movedTo(segment, chosen)));
    SegmentVerdicts rebuilt =
        new SegmentVerdicts(
            segment.live(),
            newMarks,
            confirmedPairs.changed(pairStays, confirmed),
            exceptedPairs.changed(pairStays, excepted),
            counts);
    rebuilt.countRecords(segment);
    return rebuilt;
  }

  private void countRecords(LiveSegment segment) {
    clusters.forEach((state, counts) -> records.put(state, counts.byOffice().clone()));
    IntStream.concat(
            confirmedPairs.records(),
            exceptedPairs.records().filter(it -> confirmedPairs.countOf(it) == 0))
        .forEach(
            record -> {
              int office = segment.records().officeNumber(record);
              Optional.ofNullable(records.get(stateOfCluster(segment.clusters().of(record))))
                  .ifPresent(it -> it[office]--);
              Optional.ofNullable(records.get(stateOf(segment, segment.firstRecord() + record)))
                  .ifPresent(it -> it[office]++);
            });
  }

  private State stateOfCluster(int cluster) {
    for (Map.Entry<State, OfficeCounts> some : clusters.entrySet()) {
      if (some.getValue().clusters().get(cluster)) {
        return some.getKey();
      }
    }
    return State.CLEARED;
  }

  private static BitSet undecided(LiveSegment segment, MarkedClusters marks) {
    BitSet clusters = segment.live().toBitSet();
    clusters.andNot(
        marks.having(
            it ->
                it.isPending()
                    || it.finding() == Verdict.Finding.DUPLICATE
                    || it.finding() == Verdict.Finding.DISTINCT));
    segment.clusters().ranges().stream()
        .filter(range -> range.size() < 2)
        .forEach(range -> clusters.clear(range.from(), range.to()));
    return clusters;
  }

  private static long[] bothWays(LiveSegment segment, int[] pair) {
    return PairSet.bothWays(pair[0] - segment.firstRecord(), pair[1] - segment.firstRecord());
  }

  private static int clusterOf(LiveSegment segment, int[] subject) {
    return segment.clusters().of(subject[0] - segment.firstRecord());
  }

  private static boolean isWholeCluster(LiveSegment segment, int[] subject) {
    return segment.clusters().size(clusterOf(segment, subject)) == subject.length;
  }
}
