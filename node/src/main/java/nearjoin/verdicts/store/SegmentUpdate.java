package nearjoin.verdicts.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import nearjoin.results.segment.LiveSegment;
import nearjoin.verdicts.model.Partners;
import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.VerdictReader.Applied;

/** Makes a segment's {@link SegmentVerdicts} from earlier ones. Any thread may add to it. */
final class SegmentUpdate {
  private final SegmentVerdicts before;
  private final LiveSegment segment;
  private final boolean unchanged;
  private final MarkedClusters marks;
  private final LongHashSet stalePairs = new LongHashSet();
  private final LongArrayList confirmed = new LongArrayList();
  private final LongArrayList excepted = new LongArrayList();
  private final Map<Integer, JudgedParts> parts = new HashMap<>();
  private final BitSet touched = new BitSet();

  /** Takes the segment's subjects that may stand otherwise than the earlier state has them. */
  SegmentUpdate(SegmentVerdicts before, LiveSegment segment, List<Applied> changed) {
    this.before = before;
    this.segment = segment;
    List<Applied> known =
        changed.stream().filter(it -> before.live().contains(clusterOf(it))).toList();
    // Only the same result has the very same set.
    unchanged = known.isEmpty() && before.live().equals(segment.live());
    if (unchanged) {
      marks = before.marks();
      return;
    }
    BitSet stale = before.live().toBitSet();
    stale.andNot(segment.live().toBitSet());
    for (Applied subject : known) {
      if (isTheWholeCluster(subject)) {
        stale.set(clusterOf(subject));
      } else if (isAPair(subject)) {
        stalePairs.addAll(bothWays(subject));
      }
    }
    marks = before.marks().without(stale);
    parts.putAll(before.parts());
    parts.keySet().removeIf(cluster -> !segment.live().contains(cluster));
    known.forEach(this::add);
  }

  /** The clusters that the earlier state has not looked at. Their subjects are to be added. */
  BitSet arrived() {
    BitSet arrived = new BitSet();
    if (!unchanged) {
      arrived.or(segment.live().toBitSet());
      arrived.andNot(before.live().toBitSet());
    }
    return arrived;
  }

  synchronized void add(Applied subject) {
    int cluster = clusterOf(subject);
    Standing standing = subject.standing();
    touched.set(cluster);
    if (isTheWholeCluster(subject)) {
      if (!standing.equals(Standing.NONE)) {
        marks.add(cluster, standing);
      }
    } else if (!isAPair(subject)) {
      int[] own = Arrays.stream(subject.records()).map(at -> at - segment.firstRecord()).toArray();
      Precedence.Part part =
          new Precedence.Part(own, subject.occurrence().members(), standing.ruling());
      parts.put(cluster, parts.getOrDefault(cluster, JudgedParts.NONE).with(part));
    } else if (standing.finding() == Verdict.Finding.DUPLICATE) {
      confirmed.add(bothWays(subject));
    } else if (standing.ruling() != Ruling.NONE) {
      excepted.add(bothWays(subject));
    }
  }

  synchronized SegmentVerdicts finish(VerdictReader reader) {
    if (unchanged) {
      return before;
    }
    LongPredicate stays =
        pair -> !stalePairs.contains(pair) && segment.isLive(PairSet.recordOf(pair));
    PairSet nowConfirmed = before.confirmed().changed(stays, confirmed);
    PairSet nowExcepted = before.excepted().changed(stays, excepted);
    parts.values().removeIf(it -> it.precedence().parts().isEmpty());
    parts.replaceAll(
        (cluster, it) ->
            it.isDecided() && !touched.get(cluster)
                ? it
                : it.decided(reader.run().result(), segment, nowExcepted));
    Map<Integer, Ruling> shared = new HashMap<>();
    if (reader.run().hasSeveralRules()) {
      shared.putAll(before.shared());
      for (int cluster : touched.stream().toArray()) {
        shared.put(cluster, sharedRuling(cluster, reader, nowConfirmed, nowExcepted));
      }
      shared.values().removeIf(it -> it == Ruling.NONE);
    }
    return before.changed(segment, marks, nowConfirmed, nowExcepted, parts, shared);
  }

  /** See {@link SegmentVerdicts#shared}. */
  private Ruling sharedRuling(
      int cluster, VerdictReader reader, PairSet nowConfirmed, PairSet nowExcepted) {
    if (marks.rulingOf(cluster) != Ruling.NONE) {
      return Ruling.NONE;
    }
    int first = segment.firstRecord();
    int[] members = segment.clusters().members(cluster);
    Precedence precedence = parts.getOrDefault(cluster, JudgedParts.NONE).precedence();
    List<Precedence.Part> shown = precedence.shown();
    Set<Ruling> rulings = EnumSet.noneOf(Ruling.class);
    shown.forEach(it -> rulings.add(it.ruling()));
    for (int record : members) {
      if (nowConfirmed.countOf(record) > 0) {
        rulings.add(Ruling.DUPLICATE);
      } else if (nowExcepted.countOf(record) == 0
          && shown.stream().noneMatch(it -> it.has(record))) {
        return Ruling.NONE;
      }
      nowExcepted
          .partnersOf(record)
          .filter(it -> record < it)
          .forEach(it -> rulings.add(reader.on(first + record, first + it).ruling()));
    }
    boolean hasAnOpenPair =
        shown.stream().noneMatch(it -> it.records().length == members.length)
            && Partners.existAmong(
                reader.run().result(),
                Arrays.stream(members).map(it -> first + it).toArray(),
                (a, b) ->
                    !nowConfirmed.has(a - first, b - first)
                        && !nowExcepted.has(a - first, b - first)
                        && precedence.on(a - first, b - first, Ruling.NONE).ruling()
                            == Ruling.NONE);
    return Stream.of(
            Ruling.PERHAPS_DISTINCT,
            Ruling.PENDING,
            Ruling.UNSURE,
            Ruling.DUPLICATE,
            Ruling.DISTINCT)
        .filter(it -> !hasAnOpenPair && rulings.contains(it))
        .findFirst()
        .orElse(Ruling.NONE);
  }

  private long[] bothWays(Applied pair) {
    int first = segment.firstRecord();
    return PairSet.bothWays(pair.records()[0] - first, pair.records()[1] - first);
  }

  private int clusterOf(Applied subject) {
    return segment.clusters().of(subject.records()[0] - segment.firstRecord());
  }

  private boolean isTheWholeCluster(Applied subject) {
    return subject.isEntire()
        && segment.clusters().size(clusterOf(subject)) == subject.records().length;
  }

  private static boolean isAPair(Applied subject) {
    return subject.isEntire() && subject.records().length == 2;
  }
}
