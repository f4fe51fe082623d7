package nearjoin.verdicts.store;

import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.RecordTable;
import nearjoin.results.query.OfficeCounts;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RankedBits;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Verdict;

/**
 * What the verdicts say of one segment's live clusters, in the segment's own numbers. Finding that
 * out reads all the segment's ids, so each state is derived from an earlier one. It never changes.
 */
public final class SegmentVerdicts {
  /** The state before any cluster has been looked at. */
  static final SegmentVerdicts UNKNOWN =
      uncounted(
          new BitSet(), new MarkedClusters(), PairSet.EMPTY, PairSet.EMPTY, Map.of(), Map.of());

  private final RankedBits live;
  private final MarkedClusters marks;

  /** The pairs in larger clusters that are confirmed by themselves. */
  private final PairSet confirmedPairs;

  /** Those that give no finding, whatever their clusters' verdicts. */
  private final PairSet exceptedPairs;

  /** By cluster. They count only while the whole has no verdict that decides. */
  private final Map<Integer, JudgedParts> parts;

  private final Map<Integer, Ruling> shared;

  /** The clusters by what their own verdicts make of their records. */
  private final Map<State, OfficeCounts> clusters;

  /** The same counts by office, corrected for the verdicts on pairs and parts. */
  private final Map<State, int[]> records = new EnumMap<>(State.class);

  /** What the verdicts make of a record. Under several rules, it has the first that any gives. */
  public enum State {
    /** It has a finding. */
    CONFIRMED,
    /** Its cluster's verdict is not known yet. */
    PENDING,
    /** It waits for an auditor. */
    OPEN,
    CLEARED
  }

  private SegmentVerdicts(
      RankedBits live,
      MarkedClusters marks,
      PairSet confirmedPairs,
      PairSet exceptedPairs,
      Map<Integer, JudgedParts> parts,
      Map<Integer, Ruling> shared,
      Map<State, OfficeCounts> clusters) {
    this.live = live;
    this.marks = marks;
    this.confirmedPairs = confirmedPairs;
    this.exceptedPairs = exceptedPairs;
    this.parts = parts;
    this.shared = shared;
    this.clusters = clusters;
  }

  /** Its counts are made when it is first moved to a reader's run. */
  static SegmentVerdicts read(ByteReader in) {
    return uncounted(
        BitSet.valueOf(in.bytes()),
        MarkedClusters.read(in),
        new PairSet(in.ascending()),
        new PairSet(in.ascending()),
        in.list(() -> Map.entry(in.smallNumber(), JudgedParts.read(in))).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        in.list(() -> Map.entry(in.smallNumber(), Ruling.valueOf(in.text()))).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  void write(ByteWriter out) {
    marks.write(out.bytes(live.toBitSet().toByteArray()));
    out.ascending(confirmedPairs.sorted()).ascending(exceptedPairs.sorted());
    out.list(parts.entrySet(), it -> it.getValue().write(out.number(it.getKey())));
    out.list(shared.entrySet(), it -> out.number(it.getKey()).text(it.getValue().name()));
  }

  RankedBits live() {
    return live;
  }

  MarkedClusters marks() {
    return marks;
  }

  PairSet confirmed() {
    return confirmedPairs;
  }

  PairSet excepted() {
    return exceptedPairs;
  }

  Map<Integer, JudgedParts> parts() {
    return parts;
  }

  /**
   * Under several rules, the clusters without a verdict of their own whose pairs all have one. They
   * wait for no auditor. Each has the least settled ruling among its pairs, and is distinct only if
   * they all are.
   */
  public Map<Integer, Ruling> shared() {
    return shared;
  }

  /** How many of an office's records are in a state, other than cleared. */
  int count(LiveSegment segment, String office, State state) {
    int number = segment.records().numberOf(office);
    return number == RecordTable.ABSENT ? 0 : Objects.requireNonNull(records.get(state))[number];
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

  /** What verdicts from before its cluster grew make of a record. It takes the result's number. */
  public State stateByParts(LiveSegment segment, int record) {
    return partsAround(segment, record).stateOf(record - segment.firstRecord());
  }

  /** For a record that is confirmed by those, a partner, in the result's numbers. */
  public int partnerByParts(LiveSegment segment, int record) {
    return segment.firstRecord()
        + partsAround(segment, record).partnerOf(record - segment.firstRecord());
  }

  /** Takes the segment's own number for the cluster. */
  public Precedence precedenceIn(int cluster) {
    return parts
        .getOrDefault(cluster, JudgedParts.NONE)
        .precedence()
        .withWhole(marks.rulingOf(cluster));
  }

  /** The clusters that have grown around a judged one. */
  public Set<Integer> withParts() {
    return Collections.unmodifiableSet(parts.keySet());
  }

  /** The clusters in which a verdict on the whole, or on a part, is pending. */
  public BitSet pending() {
    BitSet found = new BitSet();
    found.or(having(Mark::isPending));
    parts.entrySet().stream()
        .filter(
            it ->
                it.getValue().precedence().parts().stream()
                    .anyMatch(part -> part.ruling().isPending()))
        .forEach(it -> found.set(it.getKey()));
    return found;
  }

  private JudgedParts partsAround(LiveSegment segment, int record) {
    int cluster = segment.clusters().of(record - segment.firstRecord());
    JudgedParts found = parts.get(cluster);
    // A cluster of two is its pair, whose own verdict comes first even if it is unsure.
    return found == null
            || stateOfCluster(cluster) != State.OPEN
            || (segment.clusters().size(cluster) == 2 && marks.rulingOf(cluster) != Ruling.NONE)
        ? JudgedParts.NONE
        : found;
  }

  /** The larger clusters that have a pair with a verdict of its own. */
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
    int cluster = segment.clusters().of(record);
    State ofCluster = stateOfCluster(cluster);
    if (ofCluster == State.OPEN) {
      State byParts = partsAround(segment, number).stateOf(record);
      Ruling ofAllPairs = shared.getOrDefault(cluster, Ruling.NONE);
      if (byParts != State.OPEN || !ofAllPairs.decides()) {
        return byParts;
      }
      return ofAllPairs.isPending() ? State.PENDING : State.CLEARED;
    }
    return ofCluster == State.CONFIRMED
            && exceptedPairs.countOf(record) == segment.segment().partnerCount(record)
        ? State.CLEARED
        : ofCluster;
  }

  /** Each once and ascending, in the segment's own numbers. */
  public Stream<int[]> confirmedPairs() {
    return confirmedPairs.pairs();
  }

  /** Likewise, those with any other verdict of their own, or a pending one. */
  public Stream<int[]> exceptedPairs() {
    return exceptedPairs.pairs();
  }

  /** The clusters that have such a verdict on the whole. */
  public BitSet having(Predicate<Mark> wanted) {
    return marks.having(wanted);
  }

  /** The same, and those that have such a {@link #shared} ruling. */
  BitSet showing(Predicate<Mark> wanted) {
    BitSet found = having(wanted);
    shared.forEach(
        (cluster, ruling) -> {
          if (wanted.test(new Mark(ruling, null))) {
            found.set(cluster);
          }
        });
    return found;
  }

  private static SegmentVerdicts uncounted(
      BitSet live,
      MarkedClusters marks,
      PairSet confirmed,
      PairSet excepted,
      Map<Integer, JudgedParts> parts,
      Map<Integer, Ruling> shared) {
    return new SegmentVerdicts(
        new RankedBits(live), marks, confirmed, excepted, parts, shared, Map.of());
  }

  /** Counts the records anew, from this state's counts. */
  SegmentVerdicts changed(
      LiveSegment segment,
      MarkedClusters newMarks,
      PairSet confirmed,
      PairSet excepted,
      Map<Integer, JudgedParts> newParts,
      Map<Integer, Ruling> newShared) {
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
            segment.live(), newMarks, confirmed, excepted, newParts, newShared, counts);
    rebuilt.countRecords(segment);
    return rebuilt;
  }

  private void countRecords(LiveSegment segment) {
    clusters.forEach((state, counts) -> records.put(state, counts.byOffice().clone()));
    BitSet unlikeTheirClusters = new BitSet();
    IntStream.concat(confirmedPairs.records(), exceptedPairs.records())
        .forEach(unlikeTheirClusters::set);
    parts.values().forEach(it -> it.records().forEach(unlikeTheirClusters::set));
    unlikeTheirClusters.stream()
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
}
